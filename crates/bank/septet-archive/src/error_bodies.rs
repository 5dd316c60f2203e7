//! Bounds the bodies of a service's error responses, which `object_store` would collect whole and put in its errors.

use async_trait::async_trait;
use futures::TryStreamExt as _;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector},
};

const MAX_ERROR_BODY_SIZE: usize = 1_024;
/// A page of a listing has 1,000 objects, and takes about 400 kB.
const MAX_LISTING_SIZE: usize = 4 << 20;

#[derive(Debug)]
pub(crate) struct TruncatingConnector;

impl HttpConnector for TruncatingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(TruncatingClient(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct TruncatingClient(HttpClient);

#[async_trait]
impl HttpService for TruncatingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_object_read = request.headers().contains_key("range");
        let response = self.0.execute(request).await?;
        let max_size = match response.status().is_success() {
            // The caller bounds it by the requested range.
            true if is_object_read => return Ok(response),
            true => MAX_LISTING_SIZE,
            false => MAX_ERROR_BODY_SIZE,
        };
        let (head, body) = response.into_parts();
        let (mut chunks, mut bytes) = (body.bytes_stream(), Vec::new());
        while bytes.len() < max_size
            && let Some(chunk) = chunks.try_next().await?
        {
            bytes.extend_from_slice(&chunk[..chunk.len().min(max_size - bytes.len())]);
        }
        Ok(HttpResponse::from_parts(head, bytes.into()))
    }
}
