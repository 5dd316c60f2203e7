use super::*;
use crate::{ConnectionSettings, Memo, Options, Wallet, WalletReader};
use septet_crypto::BankId;
use septet_ledger::NetworkFile;

const PASSPHRASE: &str = "caf\u{e9}";

fn create_wallet(path: &Path) -> Result<Wallet> {
    let network = NetworkFile {
        directory: None,
        wallet_urls: BankId::ALL.map(|_| vec!["http://127.0.0.1:0".to_owned()]),
        tls_certificates: Default::default(),
        genesis: septet_fixtures::create_genesis(None),
        committee_changes: Vec::new(),
    };
    let (settings, mnemonic) = (ConnectionSettings::default(), crate::generate_mnemonic());
    Wallet::create(path, PASSPHRASE, &network, &settings, &mnemonic, BankId::ALL[0], Options::default())
}

fn get_open_error(path: &Path, passphrase: &str) -> WalletError {
    Wallet::open(path, passphrase, Options::default()).err().unwrap()
}

fn is_locked(path: &Path) -> bool {
    matches!(Directory::find(path).unwrap().acquire_lock_within(Duration::ZERO), Err(WalletError::InUse(_)))
}

#[tokio::test]
async fn protects_a_wallet_from_readers_and_other_writers() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    assert_eq!(get_open_error(path, PASSPHRASE).get_code(), "wallet_not_found");
    let wallet = create_wallet(path).unwrap();
    wallet.create_request(None, "secret memo".parse().unwrap(), Duration::from_secs(60)).await.unwrap();
    let reader = WalletReader::open(path, "cafe\u{301}").unwrap();
    assert_eq!((reader.get_address(), reader.read_status().unwrap()), (wallet.get_address(), wallet.get_status()));

    let handle = wallet.clone();
    drop(wallet);
    assert!(is_locked(path));
    handle.close().unwrap();
    assert!(!is_locked(path));
    assert!(handle.create_request(None, Memo::default(), Duration::from_secs(60)).await.is_err());
    assert_eq!(get_open_error(path, "cafe").get_code(), "wrong_passphrase");
    assert_eq!(create_wallet(path).err().unwrap().get_code(), "wallet_exists");
    for entry in fs::read_dir(path).unwrap() {
        let text = String::from_utf8_lossy(&fs::read(entry.unwrap().path()).unwrap()).into_owned();
        assert!(!text.contains("secret memo") && !text.contains(reader.expose_seed_phrase()));
    }
}

#[test]
fn names_damaged_records_and_restores_missing_ones() {
    let directory = tempfile::tempdir().unwrap();
    let (path, records_path) = (directory.path(), directory.path().join(RECORDS_FILE_NAME));
    assert!(!create_wallet(path).unwrap().get_status().is_restoring);
    let bytes = fs::read(&records_path).unwrap();
    for index in [100, bytes.len() - 100] {
        let mut damaged = bytes.clone();
        damaged[index] ^= 1;
        fs::write(&records_path, damaged).unwrap();
        let message = get_open_error(path, PASSPHRASE).to_string();
        assert!(message.contains("records.sqlite is damaged"), "byte {index}: {message}");
    }
    fs::remove_file(&records_path).unwrap();
    assert!(Wallet::open(path, PASSPHRASE, Options::default()).unwrap().get_status().is_restoring);
}

#[test]
fn replaces_the_records_of_an_interrupted_creation() {
    let directory = tempfile::tempdir().unwrap();
    drop(create_wallet(directory.path()).unwrap());
    fs::remove_file(directory.path().join(SEED_FILE_NAME)).unwrap();
    let address = create_wallet(directory.path()).unwrap().get_address();
    assert_eq!(Wallet::open(directory.path(), PASSPHRASE, Options::default()).unwrap().get_address(), address);
}

#[test]
fn shares_the_lock_and_the_records_through_a_symbolic_link() {
    let root = tempfile::tempdir().unwrap();
    let [target, alias] = ["target", "alias"].map(|name| root.path().join(name));
    drop(create_wallet(&target).unwrap());
    fs::create_dir(&alias).unwrap();
    for name in [SEED_FILE_NAME, NETWORK_FILE_NAME, SETTINGS_FILE_NAME] {
        std::os::unix::fs::symlink(target.join(name), alias.join(name)).unwrap();
    }
    let wallet = Wallet::open(&alias, PASSPHRASE, Options::default()).unwrap();
    assert!(is_locked(&target) && !wallet.get_status().is_restoring);
    drop(wallet);

    // The target is on a medium that is not mounted.
    fs::remove_dir_all(&target).unwrap();
    let message = create_wallet(&alias).err().unwrap().to_string();
    assert!(message.contains("symbolic link whose target is missing"), "{message}");
}

#[test]
fn recognizes_records_that_were_overwritten_in_place() {
    let directory = tempfile::tempdir().unwrap();
    let (path, records_path) = (directory.path(), directory.path().join(RECORDS_FILE_NAME));
    let has_known_records = || Directory::find(path).unwrap().acquire_lock().unwrap().has_known_records();
    drop(create_wallet(path).unwrap());
    let bytes = fs::read(&records_path).unwrap();
    drop(Wallet::open(path, PASSPHRASE, Options::default()).unwrap());
    WalletReader::open(path, PASSPHRASE).unwrap().read_status().unwrap();
    assert!(has_known_records());
    fs::write(&records_path, bytes).unwrap();
    assert_eq!(get_open_error(path, "wrong").get_code(), "wrong_passphrase");
    assert!(!has_known_records());
}

/// The first wallet's records have the name of version 0.4.0, and the second has none yet, as before a conversion.
#[test]
fn separates_the_records_of_wallets_whose_links_lead_to_one_directory() {
    let root = tempfile::tempdir().unwrap();
    let [first, second] = ["first", "second"].map(|name| {
        let (path, target) = (root.path().join(name), root.path().join(format!("{name}.bin")));
        drop(create_wallet(&path).unwrap());
        fs::rename(path.join(SEED_FILE_NAME), &target).unwrap();
        std::os::unix::fs::symlink(target, path.join(SEED_FILE_NAME)).unwrap();
        path
    });
    fs::rename(first.join(RECORDS_FILE_NAME), root.path().join(RECORDS_FILE_NAME)).unwrap();
    let second_wallet = Wallet::open(&second, PASSPHRASE, Options::default()).unwrap();
    assert!(second_wallet.get_status().is_restoring);
    for _ in 0..2 {
        assert!(!WalletReader::open(&first, PASSPHRASE).unwrap().read_status().unwrap().is_restoring);
        assert!(!Wallet::open(&first, PASSPHRASE, Options::default()).unwrap().get_status().is_restoring);
    }
    assert!(root.path().join("first.bin.records.sqlite").exists() && !root.path().join(RECORDS_FILE_NAME).exists());
}

/// The monotonic clock and the time of day drift apart, as they do in a suspend.
#[tokio::test(start_paused = true)]
async fn dates_a_request_by_the_time_of_day() {
    let directory = tempfile::tempdir().unwrap();
    let wallet = create_wallet(directory.path()).unwrap();
    tokio::time::advance(Duration::from_hours(2)).await;
    let read_time = || std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let start_seconds = read_time();
    let request = wallet.create_request(None, Memo::default(), Duration::from_secs(900)).await.unwrap();
    assert!((start_seconds..=read_time()).contains(&(request.expiry_seconds - 900)), "{request}");
}
