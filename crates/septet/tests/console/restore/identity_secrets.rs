//! Which backups and keys recover an identity record from the ledger after a new result key.

use std::collections::BTreeSet;

use septet_config::{BankDirectory, SecretStore};
use septet_console::open_records;
use septet_ledger::{
    BankAction, Role, Sequence,
    view::{GetStatus, ListBankActions},
};
use septet_process::BankConnection;

use super::{keys::replace_result_key, *};
use crate::common::retry_until_ok;

type Secret = [u8; 32];

/// Returns every value of 32 bytes in any table of the records database of `directory`.
fn read_database_secrets(directory: &BankDirectory) -> BTreeSet<Secret> {
    let connection = open_records(directory).unwrap();
    let mut tables = connection.prepare("SELECT name FROM sqlite_schema WHERE type = 'table'").unwrap();
    let mut secrets = BTreeSet::new();
    for table in tables.query_map((), |row| row.get::<_, String>(0)).unwrap() {
        let mut statement = connection.prepare(&format!("SELECT * FROM {}", table.unwrap())).unwrap();
        let column_count = statement.column_count();
        let mut rows = statement.query(()).unwrap();
        while let Some(row) = rows.next().unwrap() {
            secrets.extend((0..column_count).filter_map(|index| row.get::<_, Secret>(index).ok()));
        }
    }
    secrets
}

fn read_console_keys(directory: &BankDirectory) -> BTreeSet<Secret> {
    let paths = SecretStore::list_key_files(&directory.secrets.get_role_directory(Role::Console)).unwrap();
    paths.iter().map(|path| *SecretStore::read_seed_file(path).unwrap()).collect()
}

/// Returns `database_secrets`, `keys`, the storage keys of each key, and the identity secret of each pair of these.
fn derive_secrets(database_secrets: &BTreeSet<Secret>, keys: &BTreeSet<Secret>) -> BTreeSet<Secret> {
    let mut keys = keys.clone();
    for key in keys.clone() {
        let domains =
            ["septet/console/database-key/v1", "septet/console/encryption-key/v1", "septet/console/hashing-key/v1"];
        keys.extend(domains.map(|domain| hash_value(domain, &key).0));
    }
    let mut secrets = database_secrets | &keys;
    for root_secret in secrets.clone() {
        secrets.extend(keys.iter().map(|key| hash_value("septet/console/identity-secret/v1", &(root_secret, key)).0));
    }
    secrets
}

/// Reads the registration of `account_id` at bank 2, and returns its name if one of `secrets` recovers the record.
async fn recover_name(consoles: &Consoles, account_id: AccountId, secrets: &BTreeSet<Secret>) -> Option<String> {
    let directory = BankDirectory::open(&consoles.devnet.banks[1].path).unwrap();
    let fetch_registration = async |connection: BankConnection| {
        let status = connection.validator.run_query(GetStatus, TIMEOUT).await?;
        let end_sequence = Sequence(status.certified_checkpoint.checkpoint.entry_count);
        let mut query = ListBankActions { bank: to_bank(1), first_sequence: Sequence(0), end_sequence };
        while query.first_sequence < end_sequence {
            let page = connection.validator.run_query(query, TIMEOUT).await?;
            for (_, action) in page.actions {
                if let BankAction::Register(registration) = action
                    && AccountId::derive(&registration.account_key, to_bank(1)) == account_id
                {
                    return Ok((registration.identity, status.parameters.escrow_key.unwrap()));
                }
            }
            query.first_sequence = page.next_sequence;
        }
        anyhow::bail!("the ledger of bank 2 lacks the registration of {account_id}")
    };
    // `BankConnection::run` starts a runtime, which a thread of the test's runtime cannot do.
    let run_connection = || BankConnection::run(&directory, Role::Console, fetch_registration);
    let (ciphertext, escrow_key) =
        retry_until_ok(async || std::thread::scope(|scope| scope.spawn(run_connection).join().unwrap())).await;
    let ledger_id = directory.genesis.get_ledger_id();
    let record =
        secrets.iter().find_map(|secret| ciphertext.recover_record(&escrow_key, ledger_id, account_id, secret));
    record.map(|record| record.name)
}

/// Backs up bank 1, restores that backup if `is_restored`, replaces the result key, and registers a customer.
async fn check_result_key_replacement(is_restored: bool) {
    let mut consoles = Consoles::start().await;
    let directory = consoles.devnet.banks[0].clone();
    let backup_directory = BankDirectory { path: consoles.devnet.path.join("backup"), ..directory.clone() };
    fs::create_dir(&backup_directory.path).unwrap();
    create_backup(&consoles, "backup/console");
    let backup_secrets = read_database_secrets(&backup_directory);
    let old_secrets = derive_secrets(&backup_secrets, &read_console_keys(&directory));
    let old_seed = directory.secrets.read_seed(SecretName::Result).unwrap();
    let earlier_id = consoles.register_customer(1).await;
    if is_restored {
        erase_console(&mut consoles);
        install_backup(&mut consoles, "backup/console");
    }
    replace_result_key(&mut consoles).await;
    let later_id = consoles.register_customer(2).await;

    assert_eq!(recover_name(&consoles, earlier_id, &old_secrets).await.as_deref(), Some("Customer 1"));
    assert_eq!(recover_name(&consoles, later_id, &old_secrets).await, None, "an old secret recovers a later record");
    let new_keys = read_console_keys(&directory);
    let key_secrets = derive_secrets(&BTreeSet::new(), &new_keys);
    assert_eq!(recover_name(&consoles, later_id, &key_secrets).await, None, "the keys alone recover a record");
    // The second set shows that `derive_secrets` has the console's derivation, on which both refusals above depend.
    for secrets in [read_database_secrets(&directory), derive_secrets(&backup_secrets, &new_keys)] {
        assert_eq!(recover_name(&consoles, later_id, &secrets).await.as_deref(), Some("Customer 2"));
    }

    // A key backup from between the proposal and its commit has the old result key and the staged one.
    erase_console(&mut consoles);
    let secrets = &directory.secrets;
    secrets.stage_seed(SecretName::Result, &secrets.read_seed(SecretName::Result).unwrap()).unwrap();
    SecretStore::write_seed_file(&secrets.get_path(SecretName::Result), &old_seed).unwrap();
    restore_backup(&mut consoles, "backup/console").await;
    assert_eq!(list_customer_names(&consoles).await, ["Customer 1", "Customer 2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn old_backup_recovers_later_record_only_with_new_result_key() {
    check_result_key_replacement(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_backup_recovers_later_record_only_with_new_result_key_after_restore() {
    check_result_key_replacement(true).await;
}
