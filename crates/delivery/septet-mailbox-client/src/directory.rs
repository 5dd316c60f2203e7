//! Keeps the service directory as new as that of any host that answers, so that payer and payee select the same hosts.

use std::time::Duration;

use axum::http::Response;
use bytes::Bytes;
use septet_api::ClientError;
use septet_ledger::VerifiedDirectory;
use septet_mailbox::{DIRECTORY_VERSION_HEADER, GetDirectory};
use septet_oblivious::{Destination, Discovery};

use crate::{HostError, MailboxClient, decode_response, encode_request};

/// Returns the directory's version that `response` names, or 0.
pub(crate) fn read_directory_version(response: &Result<Response<Bytes>, ClientError>) -> u32 {
    let value = response.as_ref().ok().and_then(|response| response.headers().get(DIRECTORY_VERSION_HEADER));
    value.and_then(|value| value.to_str().ok()?.parse().ok()).unwrap_or_default()
}

impl MailboxClient {
    /// Returns the newest known directory.
    pub fn get_directory(&self) -> VerifiedDirectory {
        self.relays.read_discovery(|discovery| discovery.get_directory().clone())
    }

    /// Adopts the directory of `host` if its `version` is new. A host that names a version in vain delays only itself.
    pub(crate) async fn follow_directory(&self, host: &str, version: u32) -> Result<(), HostError> {
        if version <= self.get_directory().version {
            return Ok(());
        }
        let (client, request) = (self.allow_slow_response(Duration::ZERO), encode_request(&GetDirectory));
        let response = client.relays.send_request(&Destination::Host(host.to_owned()), &request).await;
        let committees = self.relays.read_discovery(|discovery| discovery.get_committees().clone());
        // The proof of an honest host fails too, if a restart of the ledger has lost its resolution.
        if let Some(proof) = decode_response::<GetDirectory>(host, response)?
            && let Ok(discovery) = Discovery::from_proof(committees, proof)
        {
            self.relays.update_discovery(|known| known.merge_discovery(discovery));
        }
        Ok(())
    }
}
