//! A PostgreSQL server of the test's own, with TLS, on a loopback port.

use std::{
    fs,
    net::TcpListener,
    os::unix::{fs::chown, process::CommandExt as _},
    path::PathBuf,
    process::{Child, Command, Stdio},
};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use septet_config::files;
use tempfile::TempDir;

use crate::PostgresConfig;

/// PostgreSQL refuses to run as root.
const UNPRIVILEGED_USER: u32 = 65_534;

pub struct PostgresServer {
    directory: TempDir,
    port: u16,
    process: Option<Child>,
}

fn get_user() -> u32 {
    if geteuid().is_root() { UNPRIVILEGED_USER } else { geteuid().as_raw() }
}

fn find_program(name: &str) -> PathBuf {
    let versions = fs::read_dir("/usr/lib/postgresql").expect("these tests need the postgresql package");
    versions.map(|version| version.unwrap().path().join("bin").join(name)).filter(|path| path.exists()).max().unwrap()
}

impl PostgresServer {
    pub fn create() -> Self {
        let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let mut server = Self { directory: tempfile::tempdir().unwrap(), port, process: None };
        let path = server.directory.path();
        let (certificate, key) =
            septet_config::generate_certificate(vec!["127.0.0.1".into()], &mut rand::rng()).unwrap();
        files::write_public_file(&path.join("server.pem"), certificate.as_bytes()).unwrap();
        files::write_private_file(&path.join("server.key"), key.as_bytes()).unwrap();
        files::write_private_file(&path.join("url"), format!("postgres://test@127.0.0.1:{port}/postgres\n").as_bytes())
            .unwrap();
        for name in ["", "server.pem", "server.key"] {
            chown(path.join(name), Some(get_user()), None).unwrap();
        }
        let output =
            server.create_command("initdb").args(["--no-sync", "--username=test", "--auth=trust"]).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        server.start();
        server
    }

    fn create_command(&self, program: &str) -> Command {
        let mut command = Command::new(find_program(program));
        command.args(["-D", "data"]).current_dir(&self.directory).uid(get_user()).env("LC_ALL", "C");
        command
    }

    /// The server does not sync a commit unless its client asks for that.
    pub fn start(&mut self) {
        let settings = format!(
            "--port={} --listen_addresses=127.0.0.1 --unix_socket_directories= --ssl=on --ssl_cert_file=../server.pem \
             --ssl_key_file=../server.key --synchronous_commit=off --wal_writer_delay=10s",
            self.port
        );
        self.process =
            Some(self.create_command("postgres").args(settings.split(' ')).stderr(Stdio::null()).spawn().unwrap());
    }

    /// Stops the server without a checkpoint, as a crash does.
    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            kill_process(Pid::from_child(&process), Signal::QUIT).unwrap();
            process.wait().unwrap();
        }
    }

    pub fn get_settings(&self) -> PostgresConfig {
        let path = self.directory.path();
        PostgresConfig { url_file: path.join("url"), root_certificate: Some(path.join("server.pem")) }
    }
}

impl Drop for PostgresServer {
    fn drop(&mut self) {
        self.kill();
    }
}
