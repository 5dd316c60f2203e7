//! Reads secrets from the terminal. What is pasted after a secret's last line never reaches the shell.

use std::{
    fs::File,
    io::{self, Read, Write as _},
    time::Duration,
};

use anyhow::{Result, ensure};
use rustix::{
    event::{PollFd, PollFlags, poll},
    process::{Signal, getpid, kill_process},
    termios::{LocalModes, OptionalActions, SpecialCodeIndex, Termios, tcgetattr, tcsetattr},
};
use zeroize::Zeroizing;

/// The longest pause within pasted text, which a remote session can deliver in several packets.
const PASTE_TIMEOUT: Duration = Duration::from_millis(150);
const SEED_WORD_COUNT: usize = 24;
const MAX_SEED_BYTES: usize = 4096;
const INTERRUPT_KEY: u8 = 0x03;

/// Passes the terminal's input to `rpassword`, which edits the line.
struct KeyReader {
    file: File,
    /// The byte that replaces a tab, which `rpassword` would remove.
    tab_replacement: u8,
}

impl Read for KeyReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.file.read(buffer)?;
        // `rpassword` would end the process while the terminal still has unread input and no echo.
        if buffer[..count].contains(&INTERRUPT_KEY) {
            return Err(io::ErrorKind::Interrupted.into());
        }
        buffer[..count].iter_mut().filter(|byte| **byte == b'\t').for_each(|byte| *byte = self.tab_replacement);
        Ok(count)
    }
}

/// The controlling terminal, without echo until it is dropped.
struct Terminal {
    file: File,
    original_modes: Termios,
    is_interrupted: bool,
}

impl Terminal {
    fn open() -> io::Result<Self> {
        let file = File::options().read(true).write(true).open("/dev/tty")?;
        let original_modes = tcgetattr(&file)?;
        let mut modes = original_modes.clone();
        modes.local_modes -= LocalModes::ECHO | LocalModes::ECHONL | LocalModes::ICANON | LocalModes::ISIG;
        modes.special_codes[SpecialCodeIndex::VMIN] = 1;
        modes.special_codes[SpecialCodeIndex::VTIME] = 0;
        tcsetattr(&file, OptionalActions::Now, &modes)?;
        Ok(Self { file, original_modes, is_interrupted: false })
    }

    fn read_line(&mut self, tab_replacement: u8) -> io::Result<Zeroizing<String>> {
        let reader = KeyReader { file: self.file.try_clone()?, tab_replacement };
        let config = rpassword::ConfigBuilder::new().input_reader(reader).output_discard().build();
        let result = rpassword::read_password_with_config(config).map(Zeroizing::new);
        self.is_interrupted = result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::Interrupted);
        result
    }

    /// Returns whether input arrives within [`PASTE_TIMEOUT`].
    fn wait_for_input(&self) -> io::Result<bool> {
        let timeout = PASTE_TIMEOUT.try_into().map_err(io::Error::other)?;
        let mut descriptors = [PollFd::new(&self.file, PollFlags::IN)];
        poll(&mut descriptors, Some(&timeout))?;
        Ok(descriptors[0].revents() == PollFlags::IN)
    }

    /// Reads until the input pauses, and returns whether it had anything but white space.
    fn discard_input(&mut self) -> io::Result<bool> {
        let mut buffer = Zeroizing::new([0; 1024]);
        let mut has_text = false;
        while self.wait_for_input()? {
            let count = self.file.read(buffer.as_mut())?;
            has_text |= buffer[..count].iter().any(|byte| !byte.is_ascii_whitespace());
        }
        Ok(has_text)
    }

    /// Prints `prompt`, and returns the result of `read_input` unless further text follows it.
    fn ask(prompt: &str, read_input: impl FnOnce(&mut Self) -> Result<Zeroizing<String>>) -> Result<Zeroizing<String>> {
        let mut terminal = Self::open()?;
        terminal.file.write_all(prompt.as_bytes())?;
        let result = read_input(&mut terminal);
        let has_further_text = terminal.discard_input()?;
        let secret = result?;
        ensure!(!has_further_text, "the pasted text has more lines than expected, and was discarded");
        Ok(secret)
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        self.file.write_all(b"\n").ok();
        tcsetattr(&self.file, OptionalActions::Flush, &self.original_modes).ok();
        if self.is_interrupted {
            kill_process(getpid(), Signal::INT).ok();
        }
    }
}

/// Asks for a secret of one line.
pub fn prompt_secret(prompt: &str) -> Result<Zeroizing<String>> {
    Terminal::ask(prompt, |terminal| Ok(terminal.read_line(b'\t')?))
}

/// Asks for a seed phrase on any number of lines. It ends with its 24th word, or with an empty line that is typed.
pub fn prompt_seed_phrase() -> Result<Zeroizing<String>> {
    Terminal::ask("Seed phrase: ", |terminal| {
        // A buffer that never grows leaves no copy of the seed behind.
        let mut phrase = Zeroizing::new(String::with_capacity(MAX_SEED_BYTES));
        let mut is_pasted = false;
        loop {
            let line = terminal.read_line(b' ')?;
            ensure!(phrase.len() + line.len() < MAX_SEED_BYTES, "the input exceeds {MAX_SEED_BYTES} bytes");
            phrase.extend([&line, " "]);
            let words = phrase.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty());
            let word_count = words.count();
            let is_typed_empty_line = line.is_empty() && !is_pasted;
            is_pasted = word_count < SEED_WORD_COUNT && terminal.wait_for_input()?;
            if word_count >= SEED_WORD_COUNT || is_typed_empty_line && !is_pasted {
                return Ok(phrase);
            }
            if !is_pasted {
                write!(terminal.file, "\n{word_count} of {SEED_WORD_COUNT} words. Continue, or press Enter to end: ")?;
            }
        }
    })
}
