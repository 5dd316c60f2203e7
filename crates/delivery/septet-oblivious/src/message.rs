//! Binary HTTP messages (RFC 9292), padded to a few sizes.

use std::io::Cursor;

use axum::http::{HeaderMap, HeaderName, HeaderValue, Request, Response, uri::PathAndQuery};
use bhttp::{Message, Mode};
use bytes::Bytes;

use crate::ObliviousError;

/// The sizes of a padded request. A submission has the first.
pub const REQUEST_SIZES: [usize; 5] = [2 << 10, 8 << 10, 32 << 10, 128 << 10, 512 << 10];
/// The sizes of a padded response. A commit certificate and every error have the first.
/// Only a restore needs those above 1 MiB, for a whole directory of notes.
pub const RESPONSE_SIZES: [usize; 8] = [4 << 10, 16 << 10, 64 << 10, 256 << 10, 1 << 20, 2 << 20, 4 << 20, 8 << 20];
/// The size of the largest padded response.
pub const MAX_RESPONSE_BYTES: usize = RESPONSE_SIZES[RESPONSE_SIZES.len() - 1];
/// The largest padded request with its 7-byte header, encapsulated key and authentication tag.
pub const MAX_ENCAPSULATED_REQUEST_BYTES: usize = REQUEST_SIZES[REQUEST_SIZES.len() - 1] + 7 + 32 + 16;
/// The largest padded response with its nonce and authentication tag.
pub const MAX_ENCAPSULATED_RESPONSE_BYTES: usize = MAX_RESPONSE_BYTES + 16 + 16;

/// A gateway has one target, so all requests name the same authority.
const AUTHORITY: &str = "septet.invalid";
const MAX_HEADER_COUNT: usize = 32;

fn encode_message(
    mut message: Message,
    headers: &HeaderMap,
    body: &[u8],
    sizes: &[usize],
) -> Result<Vec<u8>, ObliviousError> {
    headers.iter().for_each(|(name, value)| message.put_header(name.as_str(), value.as_bytes()));
    message.write_content(body);
    let mut bytes = Vec::with_capacity(sizes[0]);
    message.write_bhttp(Mode::KnownLength, &mut bytes).map_err(ObliviousError::from_cause)?;
    let (size, max_size) = (bytes.len(), sizes[sizes.len() - 1]);
    let padded_size = sizes.iter().find(|padded_size| size <= **padded_size);
    bytes.resize(*padded_size.ok_or(ObliviousError::TooLarge { size, max_size })?, 0);
    Ok(bytes)
}

/// Encodes `request` and pads it to the next of [`REQUEST_SIZES`]. Only the path and the query of its URI are sent.
pub fn encode_request(request: &Request<Bytes>) -> Result<Vec<u8>, ObliviousError> {
    let path = request.uri().path_and_query().map_or("/", PathAndQuery::as_str);
    let message = Message::request(request.method().as_str().into(), "https".into(), AUTHORITY.into(), path.into());
    encode_message(message, request.headers(), request.body(), &REQUEST_SIZES)
}

/// Encodes `response` and pads it to the next of [`RESPONSE_SIZES`] that is at least `min_size`, or to the largest.
pub fn encode_response(response: &Response<Bytes>, min_size: usize) -> Result<Vec<u8>, ObliviousError> {
    let status = response.status().as_u16().try_into().map_err(ObliviousError::from_cause)?;
    let first_index = RESPONSE_SIZES.partition_point(|size| *size < min_size.min(MAX_RESPONSE_BYTES));
    encode_message(Message::response(status), response.headers(), response.body(), &RESPONSE_SIZES[first_index..])
}

fn decode_message(bytes: &[u8]) -> Result<(Message, HeaderMap), ObliviousError> {
    let message =
        Message::read_bhttp::<_, Cursor<&[u8]>>(&mut Cursor::new(bytes)).map_err(ObliviousError::from_cause)?;
    let count = message.header().len();
    if count > MAX_HEADER_COUNT {
        return Err(ObliviousError::Malformed(format!("it has {count} headers, expected at most {MAX_HEADER_COUNT}")));
    }
    let headers = message.header().iter().map(|field| {
        let name = HeaderName::from_bytes(field.name()).map_err(ObliviousError::from_cause)?;
        Ok((name, HeaderValue::from_bytes(field.value()).map_err(ObliviousError::from_cause)?))
    });
    let headers = headers.collect::<Result<_, ObliviousError>>()?;
    Ok((message, headers))
}

/// Decodes a request with any padding. Its URI has only the path and the query.
pub fn decode_request(bytes: &[u8]) -> Result<Request<Bytes>, ObliviousError> {
    let (message, headers) = decode_message(bytes)?;
    let (method, path) = (message.control().method(), message.control().path());
    let (method, path) = method.zip(path).ok_or_else(|| ObliviousError::from_cause("it is no request with a path"))?;
    let path = PathAndQuery::try_from(path).map_err(ObliviousError::from_cause)?;
    let request = Request::builder().method(method).uri(path).body(Bytes::copy_from_slice(message.content()));
    let mut request = request.map_err(ObliviousError::from_cause)?;
    *request.headers_mut() = headers;
    Ok(request)
}

/// Decodes a response with any padding.
pub fn decode_response(bytes: &[u8]) -> Result<Response<Bytes>, ObliviousError> {
    let (message, headers) = decode_message(bytes)?;
    let status = message.control().status().ok_or_else(|| ObliviousError::from_cause("it is no response"))?;
    let response = Response::builder().status(status.code()).body(Bytes::copy_from_slice(message.content()));
    let mut response = response.map_err(ObliviousError::from_cause)?;
    *response.headers_mut() = headers;
    Ok(response)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pads_to_the_next_size() {
        for (body_size, expected_size) in [(0, 2 << 10), (1_900, 2 << 10), (2_048, 8 << 10), (500_000, 512 << 10)] {
            let request = Request::post("/a?b=1").header("c", "d").body(Bytes::from(vec![0; body_size])).unwrap();
            let bytes = encode_request(&request).unwrap();
            assert_eq!(bytes.len(), expected_size);
            assert_eq!(format!("{:?}", decode_request(&bytes).unwrap()), format!("{request:?}"));
        }
        let error = encode_request(&Request::new(vec![0; 512 << 10].into())).unwrap_err();
        assert!(matches!(error, ObliviousError::TooLarge { max_size: 524_288, .. }));
    }

    #[test]
    fn pads_a_response_to_at_least_min_size() {
        let response = Response::new(Bytes::from("a"));
        let sizes = [0, 4_097, usize::MAX].map(|min_size| encode_response(&response, min_size).unwrap().len());
        assert_eq!(sizes, [4 << 10, 16 << 10, 8 << 20]);
    }

    #[test]
    fn decodes_the_messages_of_rfc_9458_appendix_a() {
        let bytes = hex::decode("00034745540568747470730b6578616d706c652e636f6d012f").unwrap();
        let request = decode_request(&bytes).unwrap();
        assert_eq!((request.method().as_str(), request.uri().to_string().as_str()), ("GET", "/"));
        assert_eq!(decode_response(&[0x01, 0x40, 0xc8]).unwrap().status(), 200);
        assert!(decode_response(&bytes).is_err() && decode_request(&[0x01, 0x40, 0xc8]).is_err());
    }
}
