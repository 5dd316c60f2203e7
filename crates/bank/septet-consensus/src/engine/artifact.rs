//! The signers of one epoch, and conversions between the engine's messages and the log's artifacts.

use bytes::Bytes;
use commonware_codec::{Decode as _, DecodeExt as _, Encode as _};
use commonware_consensus::{
    Epochable, Viewable,
    simplex::{
        scheme::ed25519::Scheme,
        types::{self, Attributable as _},
    },
    types as engine,
};
use commonware_cryptography::{
    certificate::{Scheme as _, Verifier as _},
    ed25519::PublicKey,
    sha256,
};
use commonware_parallel::Sequential;
use commonware_utils::ordered::{Quorum as _, Set};
use rand_core::CryptoRng;
use septet_crypto::{BANK_COUNT, BankId, Digest, SigningKey, hash_value};
use septet_ledger::Committee;
use septet_link::{convert_public_key, convert_signing_key};
use septet_messages::validator::{RestartEpoch, Round, View, compute_consensus_id};

use crate::log::{Artifact, ArtifactKind};

type Vote = types::Vote<Scheme, sha256::Digest>;
pub(super) type Certificate = types::Certificate<Scheme, sha256::Digest>;
pub(super) type EngineArtifact = types::Artifact<Scheme, sha256::Digest>;

/// The seven validators of one committee in one restart epoch.
pub struct Voters {
    pub(super) epoch: RestartEpoch,
    /// Indexed by bank.
    pub(super) keys: [PublicKey; BANK_COUNT],
    pub(super) verifier: Scheme,
    namespace: Digest,
}

impl Voters {
    pub fn new(committee: &Committee, epoch: RestartEpoch) -> Self {
        let keys = BankId::ALL.map(|bank| convert_public_key(&committee.get_bank(bank).consensus_key));
        let namespace = hash_value("septet/consensus/v1", &compute_consensus_id(committee));
        Self { epoch, verifier: Scheme::verifier(&namespace.0, Set::from_iter_dedup(keys.clone())), keys, namespace }
    }

    pub(super) fn create_signer(&self, key: &SigningKey) -> Option<Scheme> {
        Scheme::signer(&self.namespace.0, self.verifier.participants().clone(), convert_signing_key(key))
    }

    pub(super) fn find_bank(&self, key: &PublicKey) -> Option<BankId> {
        BankId::ALL.into_iter().find(|bank| self.keys[bank.to_index()] == *key)
    }

    /// Returns the vote in `bytes` if `bank` signed it in this epoch.
    pub fn verify_vote(&self, rng: &mut impl CryptoRng, bank: BankId, bytes: &Bytes) -> Option<Artifact> {
        let vote = Vote::decode(bytes.clone()).ok()?;
        let (signer, is_valid) = match &vote {
            Vote::Notarize(vote) => (vote.signer(), vote.verify(rng, &self.verifier, &Sequential)),
            Vote::Nullify(vote) => (vote.signer(), vote.verify::<_, sha256::Digest>(rng, &self.verifier, &Sequential)),
            Vote::Finalize(vote) => (vote.signer(), vote.verify(rng, &self.verifier, &Sequential)),
        };
        let is_from_bank = self.verifier.participants().key(signer) == Some(&self.keys[bank.to_index()]);
        (is_valid && is_from_bank && vote.epoch().get() == self.epoch.0).then(|| convert_vote(&vote))
    }

    /// Returns the certificate in `bytes` if five banks signed it in this epoch.
    pub fn verify_certificate(&self, rng: &mut impl CryptoRng, bytes: &Bytes) -> Option<Artifact> {
        let certificate = self.decode_certificate(bytes).ok()?;
        let is_valid =
            certificate.epoch().get() == self.epoch.0 && certificate.verify(rng, &self.verifier, &Sequential);
        is_valid.then(|| convert_certificate(&certificate))
    }

    pub(super) fn decode_artifact(&self, artifact: &Artifact) -> Result<EngineArtifact, commonware_codec::Error> {
        if artifact.kind == ArtifactKind::Certification {
            return Ok(EngineArtifact::Certification(
                engine::Round::new(
                    engine::Epoch::new(artifact.round.epoch.0),
                    engine::View::new(artifact.round.view.0),
                ),
                true,
            ));
        }
        if artifact.kind.is_vote() {
            return Ok(match Vote::decode(artifact.bytes.clone())? {
                Vote::Notarize(vote) => EngineArtifact::Notarize(vote),
                Vote::Nullify(vote) => EngineArtifact::Nullify(vote),
                Vote::Finalize(vote) => EngineArtifact::Finalize(vote),
            });
        }
        Ok(match self.decode_certificate(&artifact.bytes)? {
            Certificate::Notarization(certificate) => EngineArtifact::Notarization(certificate),
            Certificate::Nullification(certificate) => EngineArtifact::Nullification(certificate),
            Certificate::Finalization(certificate) => EngineArtifact::Finalization(certificate),
        })
    }

    fn decode_certificate(&self, bytes: &Bytes) -> Result<Certificate, commonware_codec::Error> {
        Certificate::decode_cfg(bytes.clone(), &self.verifier.certificate_codec_config())
    }
}

pub(super) fn decode_own_vote(bytes: &Bytes) -> Artifact {
    convert_vote(&Vote::decode(bytes.clone()).expect("the engine sends only votes on its vote channel"))
}

fn convert_vote(vote: &Vote) -> Artifact {
    let (kind, payload) = match vote {
        Vote::Notarize(vote) => (ArtifactKind::NotarizeVote, Some(vote.proposal.payload)),
        Vote::Nullify(_) => (ArtifactKind::NullifyVote, None),
        Vote::Finalize(vote) => (ArtifactKind::FinalizeVote, Some(vote.proposal.payload)),
    };
    create_artifact(vote, kind, payload, vote.encode())
}

pub(super) fn convert_certificate(certificate: &Certificate) -> Artifact {
    let (kind, payload) = match certificate {
        Certificate::Notarization(certificate) => (ArtifactKind::Notarization, Some(certificate.proposal.payload)),
        Certificate::Nullification(_) => (ArtifactKind::Nullification, None),
        Certificate::Finalization(certificate) => (ArtifactKind::Finalization, Some(certificate.proposal.payload)),
    };
    create_artifact(certificate, kind, payload, certificate.encode())
}

pub(super) fn create_artifact(
    message: &(impl Epochable + Viewable),
    kind: ArtifactKind,
    payload: Option<sha256::Digest>,
    bytes: Bytes,
) -> Artifact {
    let block_digest = payload.map(|payload| Digest(payload.0));
    Artifact { round: get_round(message), kind, block_digest, bytes }
}

pub(super) fn get_round(message: &(impl Epochable + Viewable)) -> Round {
    Round { epoch: RestartEpoch(message.epoch().get()), view: View(message.view().get()) }
}
