//! The contract of `ObjectStorage`, on a directory and on a real S3 server.

use bytes::Bytes;
use septet_archive::ArchiveStorage;
use septet_config::{ArchiveConfig, S3Config, files::write_private_file};
use septet_store::ObjectStorage;
use std::{
    fs,
    io::{self, Read as _, Write as _},
    net::TcpListener,
    path::Path,
};

const NAME: &str = "contract/0/1-2.segment";

fn check_contract(storage: &ArchiveStorage) {
    assert_eq!(storage.read_range("contract/absent", 0..1).unwrap_err().kind(), io::ErrorKind::NotFound);
    let object = Bytes::from_iter((0..17 << 20).map(|index: u32| (index % 251) as u8));
    storage.write_object(NAME, object.clone()).unwrap();
    assert!(storage.read_range(NAME, 0..object.len() as u64).unwrap() == object);
    std::thread::scope(|scope| {
        for start in (0..object.len() - 16_384).step_by(500_000) {
            let expected = object.slice(start..start + 16_384);
            scope.spawn(move || {
                assert!(storage.read_range(NAME, start as u64..start as u64 + 16_384).unwrap() == expected)
            });
        }
    });
    storage.write_object(NAME, "shorter".into()).unwrap();
    assert_eq!(storage.read_range(NAME, 5..100).unwrap(), "er");
    assert!(storage.read_range(NAME, 100..200).is_err());
    assert_eq!(storage.list_objects("contract/0").unwrap(), [NAME]);
    assert!(storage.list_objects("contract/1").unwrap().is_empty());
    storage.write_object("contract/empty", Bytes::new()).unwrap();
    assert_eq!(storage.read_range("contract/empty", 0..100).unwrap(), "");
}

fn open_bucket(s3: S3Config, directory: &Path) -> ArchiveStorage {
    ArchiveStorage::open(&ArchiveConfig { s3: Some(s3), ..ArchiveConfig::default() }, directory).unwrap()
}

fn write_credentials(directory: &Path) {
    write_private_file(&directory.join("key.toml"), b"access_key_id = 'test'\nsecret_access_key = 'wrong'").unwrap();
}

#[test]
fn stores_objects_in_a_directory_of_any_name() {
    let directory = tempfile::tempdir().unwrap();
    let config = ArchiveConfig { directory: Some("../old #1 100% é/archive".into()), ..ArchiveConfig::default() };
    fs::create_dir(directory.path().join("bank")).unwrap();
    check_contract(&ArchiveStorage::open(&config, &directory.path().join("bank")).unwrap());
    assert_eq!(fs::read(directory.path().join("old #1 100% é/archive").join(NAME)).unwrap(), b"shorter");
}

#[test]
#[ignore = "needs scripts/with-s3-server"]
fn stores_objects_in_an_s3_bucket_only_with_the_right_key() {
    let path = std::env::var("SEPTET_TEST_S3_CONFIG").expect("scripts/with-s3-server runs this test");
    let s3: S3Config = toml::from_slice(&fs::read(path).unwrap()).unwrap();
    let directory = tempfile::tempdir().unwrap();
    check_contract(&open_bucket(s3.clone(), directory.path()));
    write_credentials(directory.path());
    let storage = open_bucket(S3Config { credentials: "key.toml".into(), ..s3 }, directory.path());
    let message = storage.write_object(NAME, "other".into()).unwrap_err().to_string();
    assert!(message.contains("403") && !message.contains("wrong"), "{message}");
}

fn open_mock_bucket(listener: &TcpListener) -> ArchiveStorage {
    let directory = tempfile::tempdir().unwrap();
    write_credentials(directory.path());
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let s3 = S3Config { endpoint, region: "test".into(), bucket: "test".into(), credentials: "key.toml".into() };
    open_bucket(s3, directory.path())
}

fn read_first_byte(listener: &TcpListener) -> io::Result<Bytes> {
    open_mock_bucket(listener).read_range(NAME, 0..1)
}

/// A bucket with Object Lock refuses an upload without one.
#[test]
fn sends_a_checksum_with_each_upload() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let read_headers = || -> io::Result<Vec<String>> {
        let stream = listener.accept()?.0;
        let lines = io::BufRead::lines(io::BufReader::new(&stream));
        let headers = lines.map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
        (&stream).write_all(b"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n")?;
        Ok(headers)
    };
    std::thread::scope(|scope| {
        let server = scope.spawn(read_headers);
        open_mock_bucket(&listener).write_object(NAME, Bytes::new()).unwrap();
        let headers = server.join().unwrap().unwrap();
        let expected = "x-amz-checksum-sha256: 47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=";
        assert!(headers.iter().any(|header| header == expected), "{headers:?}");
    });
}

#[test]
fn times_out_on_a_server_that_never_responds() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    assert_eq!(read_first_byte(&listener).unwrap_err().kind(), io::ErrorKind::TimedOut);
}

#[test]
fn stops_reading_an_endless_response() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let respond = || -> io::Result<u64> {
        let mut stream = listener.accept()?.0;
        stream.read_exact(&mut [0])?;
        stream.write_all(b"HTTP/1.1 206 Partial Content\r\nContent-Range: bytes 0-0/1\r\nETag: \"1\"\r\n")?;
        stream.write_all(b"Content-Length: 1000000000000\r\n\r\n")?;
        io::copy(&mut io::repeat(0).take(1 << 28), &mut stream)
    };
    std::thread::scope(|scope| {
        let server = scope.spawn(respond);
        let message = read_first_byte(&listener).unwrap_err().to_string();
        assert!(message.ends_with("bytes, expected 1"), "{message}");
        assert!(server.join().unwrap().is_err());
    });
}

#[test]
fn stops_reading_a_large_error_response() {
    const BODY_SIZE: u64 = 1 << 26;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let respond = || -> io::Result<u64> {
        let mut stream = listener.accept()?.0;
        assert!(stream.read(&mut [0; 4_096])? > 0);
        write!(stream, "HTTP/1.1 403 Forbidden\r\nContent-Length: {BODY_SIZE}\r\n\r\n")?;
        io::copy(&mut io::repeat(b'a').take(BODY_SIZE), &mut stream)
    };
    std::thread::scope(|scope| {
        let server = scope.spawn(respond);
        let message = read_first_byte(&listener).unwrap_err().to_string();
        assert!(message.len() < 4_096 && message.contains("403"), "the message has {} bytes", message.len());
        assert!(server.join().unwrap().is_err());
    });
}

/// Resolving a path can block for as long as its volume hangs, so only a call with a timeout may do it.
#[test]
fn resolves_the_directory_only_within_a_call() {
    let directory = tempfile::tempdir().unwrap();
    let [link, old, new] = ["link", "old", "new"].map(|name| directory.path().join(name));
    [&old, &new].into_iter().for_each(|path| fs::create_dir(path).unwrap());
    std::os::unix::fs::symlink(&old, &link).unwrap();
    let config = ArchiveConfig { directory: Some(link.clone()), ..ArchiveConfig::default() };
    let storage = ArchiveStorage::open(&config, directory.path()).unwrap();
    fs::remove_file(&link).unwrap();
    std::os::unix::fs::symlink(&new, &link).unwrap();
    storage.write_object(NAME, "object".into()).unwrap();
    assert!(new.join(NAME).exists());
}
