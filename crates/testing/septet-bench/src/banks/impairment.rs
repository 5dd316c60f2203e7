//! Gives a process a wrong clock or a slow disk, with a preloaded library that wraps the calls of the C library.

use crate::workload::Impairment;
use anyhow::{Context, Result, ensure};
use septet_process::Program;
use std::{ffi::OsString, path::Path, process::Command};

/// Returns `program` with `impairment`, whose library it compiles into `library_path`.
pub fn impair_program(program: Program, impairment: &Impairment, library_path: &Path) -> Result<Program> {
    let source_path = library_path.with_extension("c");
    std::fs::write(&source_path, include_str!("impairment.c"))?;
    let status = Command::new("cc")
        .args(["-shared", "-fPIC", "-O2"])
        .arg(format!("-DCLOCK_OFFSET_MS={}", impairment.clock_offset_ms))
        .arg(format!("-DSYNC_DELAY_MS={}", impairment.sync_delay_ms))
        .arg("-o")
        .args([library_path, &source_path])
        .arg("-ldl")
        .status()
        .context("cannot run cc, which [[impairment]] needs")?;
    ensure!(status.success(), "cc failed on {} ({status})", source_path.display());
    let mut variable = OsString::from("LD_PRELOAD=");
    variable.push(std::path::absolute(library_path)?);
    let arguments = [variable, program.executable.into()].into_iter().chain(program.arguments).collect();
    Ok(Program { executable: "env".into(), arguments })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::{Duration, Instant, UNIX_EPOCH};

    #[test]
    fn shifts_the_clock_and_delays_syncs() {
        let directory = tempfile::tempdir().unwrap();
        let impairment = Impairment { clock_offset_ms: -86_400_000, sync_delay_ms: 300, ..Impairment::default() };
        let shell = Program { executable: "sh".into(), arguments: vec!["-c".into(), "sync . && date +%s".into()] };
        let program = impair_program(shell, &impairment, &directory.path().join("impairment.so")).unwrap();
        let start = Instant::now();
        let output = Command::new(program.executable).args(program.arguments).output().unwrap();
        assert!(start.elapsed() >= Duration::from_millis(300));
        let time_s: u64 = String::from_utf8(output.stdout).unwrap().trim().parse().unwrap();
        assert!((86_400..90_000).contains(&(UNIX_EPOCH.elapsed().unwrap().as_secs() - time_s)));
    }
}
