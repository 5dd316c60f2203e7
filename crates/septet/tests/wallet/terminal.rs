//! Secrets that are typed or pasted at a prompt.

use crate::common::{EXECUTABLE, create_devnet};
use rustix::pty::{OpenptFlags, grantpt, openpt, ptsname, unlockpt};
use septet_devnet::PortReservation;
use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::process::Command;

/// Runs `septet wallet restore` in a shell on a new terminal, and types each answer after its prompt. Asserts that the
/// terminal echoes no seed word and that the shell receives no input, and returns the output.
fn run_restore(directory: &Path, answers: &[(&str, &str)]) -> String {
    let mut terminal = File::from(openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC).unwrap());
    grantpt(&terminal).and_then(|()| unlockpt(&terminal)).unwrap();
    let device_path = ptsname(&terminal, Vec::new()).unwrap().into_string().unwrap();
    // The first terminal that the leader of a new session opens becomes its controlling terminal.
    let script = r#"exec <"$1" >"$1" 2>&1; "$0" wallet restore --network network.json; echo "status $?"; read line; echo "<$line>""#;
    // A test that runs in the background inherits an ignored SIGINT.
    let mut shell = Command::new("env");
    shell
        .args(["--default-signal=INT", "setsid", "--wait", "sh", "-c", script, EXECUTABLE, &device_path])
        .current_dir(directory);
    let mut shell = shell.env_remove("SEPTET_WALLET_PASSPHRASE").env_remove("SEPTET_WALLET").spawn().unwrap();

    let mut output = String::new();
    for (prompt, answer) in answers.iter().chain(&[("status ", "next command\r"), (">\r\n", "")]) {
        let start = output.len();
        while !output[start..].contains(prompt) {
            let mut byte = [0];
            terminal.read_exact(&mut byte).unwrap_or_else(|error| panic!("no {prompt:?} in {output:?}: {error}"));
            output.push(byte[0].into());
        }
        terminal.write_all(answer.as_bytes()).unwrap();
    }
    shell.wait().unwrap();
    assert!(output.ends_with("<next command>\r\n") && !output.contains("abandon"), "{output:?}");
    output
}

#[test]
fn keeps_pasted_secrets_from_the_shell() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let devnet = create_devnet(directory, &PortReservation::acquire().unwrap(), |_| {});
    std::fs::write(directory.join("network.json"), serde_json::to_vec(&devnet.network).unwrap()).unwrap();
    let words: Vec<_> = ["abandon"; 23].into_iter().chain(["art"]).collect();
    let lines: Vec<_> = words.chunks(8).map(|words| words.join("\t") + "\r").collect();
    let pasted_lines = lines.join("\r");

    // The prompt for the passphrase shows that the seed phrase is valid.
    let output = run_restore(directory, &[("Seed phrase: ", &pasted_lines), ("New passphrase: ", &pasted_lines)]);
    assert!(output.contains("more lines than expected"), "{output:?}");
    let typed_lines = [("Seed phrase: ", &*lines[0]), ("8 of 24 words", &lines[1]), ("16 of 24 words", &lines[2])];
    let output = run_restore(directory, &[&typed_lines[..], &[("New passphrase: ", "abandon\u{3}abandon\r")]].concat());
    assert!(output.contains("status 130"), "{output:?}");
    let output = run_restore(directory, &[("Seed phrase: ", &lines[0]), ("8 of 24 words", "\r")]);
    assert!(output.contains("has 8 words"), "{output:?}");
    let output = run_restore(directory, &[("Seed phrase: ", &pasted_lines.repeat(2))]);
    assert!(output.contains("more lines than expected"), "{output:?}");
}
