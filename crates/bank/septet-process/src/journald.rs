//! The log's output, with priorities for the systemd journal.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::{
    io::{self, StderrLock, Write},
    os::fd::AsFd,
    panic,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};
use tracing::{Level, Metadata};
use tracing_subscriber::fmt::{MakeWriter, writer::OptionalWriter};

/// The time for which an event waits for a full pipe.
const WRITE_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

static LOG_WRITER: OnceLock<LogWriter> = OnceLock::new();

/// Returns false if standard error is this process's log and stays full, so that a write would block.
pub fn wait_for_log() -> bool {
    LOG_WRITER.get().is_none_or(|writer| writer.wait_until_writable(&io::stderr()))
}

/// Standard error. If that is the journal, each line starts with its priority, which journald removes.
pub(crate) struct LogWriter {
    is_journal: bool,
    is_blocked: AtomicBool,
}

impl LogWriter {
    /// Returns the process's writer, and makes a panic's message wait for room no longer than an event does.
    pub(crate) fn install() -> &'static Self {
        let print_panic = panic::take_hook();
        panic::set_hook(Box::new(move |information| {
            if wait_for_log() {
                print_panic(information);
            }
        }));
        LOG_WRITER.get_or_init(Self::new)
    }

    fn new() -> Self {
        // A process whose standard error is redirected still inherits the variable.
        let stream_id = rustix::fs::fstat(io::stderr()).map(|stat| format!("{}:{}", stat.st_dev, stat.st_ino));
        Self {
            is_journal: stream_id.is_ok_and(|id| std::env::var("JOURNAL_STREAM") == Ok(id)),
            is_blocked: false.into(),
        }
    }

    /// Returns false if `output` stays full, because a reader that has stopped must not stop the process.
    fn wait_until_writable(&self, output: &impl AsFd) -> bool {
        let timeout = if self.is_blocked.load(Ordering::Relaxed) { Timespec::default() } else { WRITE_TIMEOUT };
        let is_writable = poll(&mut [PollFd::new(output, PollFlags::OUT)], Some(&timeout)) == Ok(1);
        self.is_blocked.store(!is_writable, Ordering::Relaxed);
        if !is_writable {
            metrics::counter!("septet_dropped_log_events_total").increment(1);
        }
        is_writable
    }
}

impl MakeWriter<'_> for &LogWriter {
    type Writer = OptionalWriter<StderrLock<'static>>;

    fn make_writer(&self) -> Self::Writer {
        Some(io::stderr().lock()).filter(|output| self.wait_until_writable(output)).into()
    }

    fn make_writer_for(&self, metadata: &Metadata<'_>) -> Self::Writer {
        let mut writer = self.make_writer();
        if self.is_journal {
            let priority = match *metadata.level() {
                Level::ERROR => b"<3>",
                Level::WARN => b"<4>",
                Level::INFO => b"<6>",
                _ => b"<7>",
            };
            // A failure to log must not stop the process.
            let _ = writer.write_all(priority);
        }
        writer
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Read;

    #[test]
    fn drops_events_only_while_the_pipe_is_full() {
        let (log_writer, (mut reader, mut output)) = (LogWriter::new(), io::pipe().unwrap());
        // A write that would block fails instead.
        rustix::io::ioctl_fionbio(&output, true).unwrap();
        let mut size = 0;
        while log_writer.wait_until_writable(&output) {
            size += output.write(&[0; 200]).unwrap();
        }
        reader.read_exact(&mut vec![0; size]).unwrap();
        assert!(size > 0 && log_writer.wait_until_writable(&output));
    }
}
