//! The commands that create and run networks, as an operator uses them.

mod ceremony;
#[path = "../common/mod.rs"]
mod common;
mod consortium;
mod demo;
mod devnet;
mod mailboxes;
mod readiness;
mod relays;
mod systemd;
mod upgrade;

use serde_json::Value;
use std::{fs, io::Write as _, path::Path, process::Command, time::Duration};

/// Returns `septet --json` with the space-separated `arguments`, and `directory` as working and temporary directory.
fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_septet"));
    command.arg("--json").args(arguments.split_whitespace()).current_dir(directory).env("TMPDIR", directory);
    command.env("SEPTET_WALLET_PASSPHRASE", "test passphrase").env("SEPTET_BACKUP_PASSPHRASE", "backup passphrase");
    command
}

fn run_successfully(directory: &Path, arguments: &str) -> Value {
    read_json_output(create_command(directory, arguments))
}

#[track_caller]
fn read_json_output(mut command: Command) -> Value {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{:?}: {}", command.get_args(), String::from_utf8_lossy(&output.stderr));
    serde_json::from_str(str::from_utf8(&output.stdout).unwrap().lines().last().unwrap()).unwrap()
}

#[track_caller]
fn assert_fails(directory: &Path, arguments: &str, expected_message: &str) {
    assert_exits(directory, arguments, 1, expected_message);
}

/// The systemd unit's `RestartPreventExitStatus` has this exit code.
#[track_caller]
fn assert_configuration_error(directory: &Path, arguments: &str, expected_message: &str) {
    assert_exits(directory, arguments, 78, expected_message);
}

#[track_caller]
fn assert_exits(directory: &Path, arguments: &str, expected_code: i32, expected_message: &str) {
    assert_command_exits(create_command(directory, arguments), expected_code, expected_message);
}

#[track_caller]
fn assert_command_exits(mut command: Command, expected_code: i32, expected_message: &str) {
    let output = command.output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(expected_code), "{:?}: {message}", command.get_args());
    assert!(message.contains(expected_message), "{:?}: {message}", command.get_args());
}

fn modify_json(path: &Path, modify: impl FnOnce(&mut Value)) {
    let mut value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    modify(&mut value);
    fs::write(path, value.to_string()).unwrap();
}

fn flip_last_bit(path: &Path) {
    let mut content = fs::read(path).unwrap();
    *content.last_mut().unwrap() ^= 1;
    fs::write(path, content).unwrap();
}

#[tokio::test]
async fn exits_on_a_fatal_error_while_the_log_pipe_is_full() {
    let (_reader, mut writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(&[0]).is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let command = create_command(directory.path(), "bank run --role validator --directory .");
    let mut child = tokio::process::Command::from(command).stderr(writer).kill_on_drop(true).spawn().unwrap();
    let status = tokio::time::timeout(Duration::from_secs(60), child.wait()).await.expect("the process is blocked");
    assert_eq!(status.unwrap().code(), Some(78));
}

#[test]
fn disables_core_dumps_in_the_ceremony_command() {
    let directory = tempfile::tempdir().unwrap();
    let config_path = directory.path().join("bank.toml");
    assert!(Command::new("mkfifo").arg(&config_path).status().unwrap().success());
    let mut child = create_command(directory.path(), "ceremony run --directory .").spawn().unwrap();
    // Opening the FIFO returns once the command reads it, and the command blocks until it is closed.
    let writer = fs::File::create(config_path).unwrap();
    let limits = fs::read_to_string(format!("/proc/{}/limits", child.id())).unwrap();
    drop(writer);
    child.wait().unwrap();
    let core_limits = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
    assert_eq!(Vec::from_iter(core_limits.split_whitespace()), ["0", "0", "bytes"]);
}

#[test]
fn disables_piped_core_dumps_in_every_command() {
    use std::os::unix::{fs::MetadataExt as _, process::CommandExt as _};
    let directory = tempfile::tempdir().unwrap();
    let config_path = directory.path().join("bank.toml");
    assert!(Command::new("mkfifo").arg(&config_path).status().unwrap().success());
    let mut command = create_command(directory.path(), "key status --directory .");
    if rustix::process::geteuid().is_root() {
        command.gid(1);
    }
    let mut child = command.spawn().unwrap();
    let writer = fs::File::create(config_path).unwrap();
    // Linux gives root the files of a process that is not dumpable.
    let group_id = fs::metadata(format!("/proc/{}/status", child.id())).unwrap().gid();
    drop(writer);
    child.wait().unwrap();
    assert_eq!(group_id, 0);
}

#[test]
fn reports_usage_errors_as_json() {
    let output = create_command(Path::new("."), "order show 123").output().unwrap();
    let error: Value = serde_json::from_slice(&output.stderr).unwrap();
    assert_eq!((output.status.code(), error["error"]["code"].as_str()), (Some(2), Some("invalid_usage")));
    assert!(create_command(Path::new("."), "--help").output().unwrap().status.success());
}
