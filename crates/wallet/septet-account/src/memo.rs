//! The text of a payment.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::DecodeError;
use septet_ledger::Beneficiary;
use std::{fmt, io, str::FromStr};

/// Up to 64 bytes of text that only the payer and the payee can read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Memo(String);

impl Memo {
    /// Largest length in UTF-8 bytes.
    pub const MAX_BYTES: usize = 64;

    /// Returns the text, which another person may have chosen.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Memo {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        if text.len() > Self::MAX_BYTES {
            return Err(DecodeError::new(format!(
                "the text has {} bytes, expected at most {}",
                text.len(),
                Self::MAX_BYTES
            )));
        }
        Ok(Self(text.to_owned()))
    }
}

impl From<Beneficiary> for Memo {
    fn from(beneficiary: Beneficiary) -> Self {
        const { assert!(Beneficiary::MAX_BYTES <= Memo::MAX_BYTES) };
        Self(beneficiary.to_string())
    }
}

impl fmt::Display for Memo {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

septet_crypto::impl_serde_as_text!(Memo);

impl BorshSerialize for Memo {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.0.len() as u8])?;
        writer.write_all(self.0.as_bytes())
    }
}

impl BorshDeserialize for Memo {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = vec![0; u8::deserialize_reader(reader)?.into()];
        reader.read_exact(&mut bytes)?;
        Ok(str::from_utf8(&bytes).map_err(DecodeError::new)?.parse()?)
    }
}
