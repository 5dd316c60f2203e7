use crate::{create_command, run_successfully};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::Stdio,
};

fn count_processes(working_directory: &Path) -> usize {
    let directories = fs::read_dir("/proc").unwrap().flat_map(|entry| fs::read_link(entry?.path().join("cwd")));
    directories.filter(|directory| directory == working_directory).count()
}

#[test]
fn completes_every_step_and_cleans_up() {
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(run_successfully(directory.path(), "demo")["is_complete"], true);
    assert_eq!((count_processes(directory.path()), fs::read_dir(&directory).unwrap().count()), (0, 0));
}

#[test]
fn cleans_up_and_fails_when_interrupted() {
    let directory = tempfile::tempdir().unwrap();
    let mut demo = create_command(directory.path(), "demo").stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(demo.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    let running_count = count_processes(directory.path());
    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert_eq!((demo.wait().unwrap().code(), running_count), (Some(1), 33));
    assert_eq!((count_processes(directory.path()), fs::read_dir(&directory).unwrap().count()), (0, 0));
}
