//! The elements that the ISO 20022 messages share. Text is escaped by `quick_xml`.

use crate::day::to_timestamp;
use quick_xml::{
    Writer,
    events::{BytesDecl, BytesEnd, BytesStart, BytesText, Event},
};
use septet_ledger::Currency;
use std::io::{self, Write};

/// The schemas' amounts have at most 18 digits.
const MAX_AMOUNT: u128 = 10u128.pow(18) - 1;

/// Writes one message. A `path` such as `"Sts/Cd"` names nested elements.
pub(crate) struct MessageWriter<'a, W> {
    writer: Writer<W>,
    currency: &'a Currency,
}

/// Fails if a message cannot hold `amount`.
pub(crate) fn check_amount(currency: &Currency, amount: u128) -> io::Result<()> {
    if amount > MAX_AMOUNT {
        let cause = format!("{} has more than the 18 digits that ISO 20022 allows", currency.format_amount(amount));
        return Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
    }
    Ok(())
}

/// Writes the document of the message `name`, whose root element `write_content` writes.
pub(crate) fn write_message<W: Write>(
    output: W,
    name: &str,
    currency: &Currency,
    write_content: impl FnOnce(&mut MessageWriter<'_, W>) -> io::Result<()>,
) -> io::Result<()> {
    let mut message = MessageWriter { writer: Writer::new(output), currency };
    let namespace = format!("urn:iso:std:iso:20022:tech:xsd:{name}");
    message.writer.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
    message.writer.write_event(Event::Start(BytesStart::new("Document").with_attributes([("xmlns", &*namespace)])))?;
    write_content(&mut message)?;
    message.writer.write_event(Event::End(BytesEnd::new("Document")))?;
    message.writer.into_inner().flush()
}

impl<W: Write> MessageWriter<'_, W> {
    pub fn write_group(
        &mut self,
        path: &str,
        write_content: impl FnOnce(&mut Self) -> io::Result<()>,
    ) -> io::Result<()> {
        path.split('/').try_for_each(|name| self.writer.write_event(Event::Start(BytesStart::new(name))))?;
        write_content(self)?;
        path.rsplit('/').try_for_each(|name| self.writer.write_event(Event::End(BytesEnd::new(name))))
    }

    /// Starts a line, so that tools which read lines can process a long message.
    pub fn start_line(&mut self) -> io::Result<()> {
        self.writer.get_mut().write_all(b"\n")
    }

    /// Replaces the characters that XML 1.0 cannot hold.
    pub fn write_text(&mut self, path: &str, text: &str) -> io::Result<()> {
        let is_forbidden = |character: char| character.is_control() || matches!(character, '\u{fffe}' | '\u{ffff}');
        if text.contains(is_forbidden) {
            return self.write_text(path, &text.replace(is_forbidden, "\u{fffd}"));
        }
        self.write_group(path, |message| message.writer.write_event(Event::Text(BytesText::new(text))))
    }

    pub fn write_time(&mut self, path: &str, time_ms: u64) -> io::Result<()> {
        self.write_text(path, &format!("{:.3}", to_timestamp(time_ms)))
    }

    /// Writes an amount without its currency.
    pub fn write_sum(&mut self, path: &str, amount: u128) -> io::Result<()> {
        check_amount(self.currency, amount)?;
        self.write_text(path, &self.currency.format_number(amount))
    }

    pub fn write_amount(&mut self, name: &str, amount: u128) -> io::Result<()> {
        check_amount(self.currency, amount)?;
        let element = self.writer.create_element(name).with_attribute(("Ccy", &*self.currency.code));
        element.write_text_content(BytesText::new(&self.currency.format_number(amount))).map(drop)
    }
}
