//! The canonical binary encoding (Borsh) and its hexadecimal text form.

use borsh::{BorshDeserialize, BorshSerialize};

/// Bytes or text that do not encode a value of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DecodeError(String);

impl DecodeError {
    /// Creates an error whose message is `cause`.
    pub fn new(cause: impl ToString) -> Self {
        Self(cause.to_string())
    }
}

impl From<DecodeError> for std::io::Error {
    fn from(error: DecodeError) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

/// Returns the canonical encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("every encoded collection has fewer than 2^32 elements")
}

/// Decodes and validates one value. Trailing bytes are an error.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(DecodeError::new)
}

/// Decodes a list of at most `MAX_LENGTH` items. Use it where an item is much larger in memory than encoded.
pub fn deserialize_bounded_list<const MAX_LENGTH: usize, T: BorshDeserialize>(
    reader: &mut impl std::io::Read,
) -> std::io::Result<Vec<T>> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > MAX_LENGTH {
        return Err(DecodeError(format!("list length is {length}, expected at most {MAX_LENGTH}")).into());
    }
    (0..length).map(|_| T::deserialize_reader(reader)).collect()
}

/// Returns `version` as one byte, followed by the encoding of `value`.
pub fn encode_versioned<T: BorshSerialize>(version: u8, value: &T) -> Vec<u8> {
    encode(&(version, value))
}

/// Decodes the output of [`encode_versioned`].
pub fn decode_versioned<T: BorshDeserialize>(expected_version: u8, bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes.split_first() {
        Some((&version, content)) if version == expected_version => decode(content),
        Some((version, _)) => Err(DecodeError(format!("format version is {version}, expected {expected_version}"))),
        None => Err(DecodeError::new("input is empty")),
    }
}

/// Returns the canonical encoding of `value` in lowercase hexadecimal.
pub fn encode_hex<T: BorshSerialize>(value: &T) -> String {
    hex::encode(encode(value))
}

/// Decodes hexadecimal `text` in either letter case, ignoring surrounding whitespace.
pub fn decode_hex<T: BorshDeserialize>(text: &str) -> Result<T, DecodeError> {
    decode(&hex::decode(text.trim()).map_err(DecodeError::new)?)
}

/// Implements `Display`, `Debug`, `FromStr` and the serde traits as the hexadecimal form of the Borsh encoding.
#[macro_export]
macro_rules! impl_hex_format {
    ($name:ident) => {
        impl ::std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                formatter.pad(&$crate::encoding::encode_hex(self))
            }
        }

        impl ::std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                write!(formatter, "{}({self})", stringify!($name))
            }
        }

        impl ::std::str::FromStr for $name {
            type Err = $crate::DecodeError;

            fn from_str(text: &str) -> ::std::result::Result<Self, Self::Err> {
                $crate::encoding::decode_hex(text)
                    .map_err(|error| $crate::DecodeError::new(format!("invalid {}: {error}", stringify!($name))))
            }
        }

        $crate::impl_serde_as_text!($name);
    };
}

/// Implements the serde traits through `Display` and `FromStr`, and describes the type as a string in OpenAPI documents.
#[macro_export]
macro_rules! impl_serde_as_text {
    ($name:ident) => {
        impl ::serde::Serialize for $name {
            fn serialize<S: ::serde::Serializer>(&self, serializer: S) -> ::std::result::Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> ::serde::Deserialize<'de> for $name {
            fn deserialize<D: ::serde::Deserializer<'de>>(deserializer: D) -> ::std::result::Result<Self, D::Error> {
                <String as ::serde::Deserialize>::deserialize(deserializer)?.parse().map_err(::serde::de::Error::custom)
            }
        }

        impl $crate::encoding::utoipa::PartialSchema for $name {
            fn schema() -> $crate::encoding::utoipa::openapi::RefOr<$crate::encoding::utoipa::openapi::Schema> {
                <String as $crate::encoding::utoipa::PartialSchema>::schema()
            }
        }

        impl $crate::encoding::utoipa::ToSchema for $name {}
    };
}

#[doc(hidden)]
pub use utoipa;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_other_format_version_and_trailing_bytes() {
        assert_eq!(decode_versioned::<u16>(1, &encode_versioned(1, &513u16)), Ok(513));
        assert_eq!(decode_versioned::<u16>(2, &[1, 1, 2]).unwrap_err().to_string(), "format version is 1, expected 2");
        assert!(decode_versioned::<u16>(1, &[1, 1, 2, 3]).is_err());
        assert!(decode_versioned::<u16>(1, &[]).is_err());
    }
}
