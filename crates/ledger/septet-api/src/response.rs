//! The encoding of response bodies, independent of any HTTP library.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::encoding;

use crate::{ApiError, ClientError};

const FORMAT_VERSION: u8 = 1;
/// An honest worker sends it without a body, to a client whose request arrives too slowly.
const REQUEST_TIMEOUT_STATUS: u16 = 408;
const MAX_MESSAGE_CHARACTERS: usize = 300;

/// Returns the body of a binary response with status 200.
pub fn encode_response(value: &impl BorshSerialize) -> Vec<u8> {
    encoding::encode_versioned(FORMAT_VERSION, value)
}

/// Decodes the response of a binary endpoint. For a submitted payment, `T` is its commit certificate.
pub fn decode_response<T: BorshDeserialize>(status: u16, body: &[u8]) -> Result<T, ClientError> {
    if status != 200 {
        return Err(decode_error(status, body));
    }
    encoding::decode_versioned(FORMAT_VERSION, body).map_err(|error| ClientError::InvalidResponse(error.to_string()))
}

/// Decodes an error response. Wallets print the message, so it is shortened and limited to printable ASCII.
pub(crate) fn decode_error(status: u16, body: &[u8]) -> ClientError {
    if status == REQUEST_TIMEOUT_STATUS {
        return ClientError::Transport("the request timed out at the bank".into());
    }
    let Ok(ApiError { code, message, sequence }) = serde_json::from_slice(body) else {
        return ClientError::InvalidResponse(format!("HTTP status {status} without a known error code"));
    };
    let characters = message.chars().filter(|character| matches!(character, ' '..='~'));
    ApiError { code, message: characters.take(MAX_MESSAGE_CHARACTERS).collect(), sequence }.into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ErrorCode;

    #[test]
    fn decodes_every_error_code() {
        for &code in ErrorCode::ALL {
            let body = serde_json::to_vec(&ApiError::from(code)).unwrap();
            assert_eq!(decode_response::<u8>(code.get_status(), &body), Err(ApiError::from(code).into()));
        }
    }

    #[test]
    fn treats_request_timeout_as_transport_failure() {
        assert!(matches!(decode_error(408, b""), ClientError::Transport(_)));
    }

    #[test]
    fn removes_terminal_escapes_from_messages() {
        let error = decode_error(503, br#"{"code": "unavailable", "message": "a\u001b[2J\nb"}"#);
        assert_eq!(error.to_string(), "a[2Jb");
    }

    #[test]
    fn rejects_foreign_bodies() {
        assert_eq!(decode_response::<u16>(200, &encode_response(&7u16)), Ok(7));
        for (status, body) in [(200, &b"<html>"[..]), (502, b"<html>"), (200, b""), (200, &[1, 7, 0, 0])] {
            assert!(matches!(decode_response::<u16>(status, body), Err(ClientError::InvalidResponse(_))));
        }
    }
}
