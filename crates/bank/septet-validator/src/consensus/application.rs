//! The engine's requests for blocks, and its reports of certificates.

use std::sync::Arc;

use bytes::Bytes;
use commonware_actor::Feedback;
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter,
    simplex::{
        Plan,
        scheme::ed25519::Scheme,
        types::{Activity, Context},
    },
    types::Round,
};
use commonware_cryptography::{ed25519::PublicKey, sha256};
use septet_crypto::Digest;
use septet_link::Environment;
use tokio::sync::oneshot;

use super::{
    Adapter,
    artifact::{Certificate, convert_certificate, create_artifact, get_round},
};
use crate::{
    log::{Artifact, ArtifactKind},
    ordering::Orderer,
};

impl<E: Environment> Adapter<E> {
    /// Runs `task` until it completes or the engine drops the receiver.
    fn spawn_request<T, Fut>(&self, task: impl FnOnce(Arc<Orderer<E>>) -> Fut) -> oneshot::Receiver<T>
    where
        T: Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
    {
        let (mut sender, receiver) = oneshot::channel();
        let task = task(self.validator.clone());
        self.validator.context.child("request").spawn(|_| async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                result = task => drop(sender.send(result)),
            }
        });
        receiver
    }
}

impl<E: Environment> Automaton for Adapter<E> {
    type Context = Context<sha256::Digest, PublicKey>;
    type Digest = sha256::Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<sha256::Digest> {
        let round = get_round(&context);
        let parent_digest = Digest(context.parent.1.0);
        self.spawn_request(
            |validator| async move { sha256::Digest(validator.propose_block(round, parent_digest).await.0) },
        )
    }

    async fn verify(&mut self, context: Self::Context, payload: sha256::Digest) -> oneshot::Receiver<bool> {
        let leader = self.voters.find_bank(&context.leader);
        self.spawn_request(|validator| async move {
            let result =
                validator.verify_block(get_round(&context), Digest(context.parent.1.0), Digest(payload.0)).await;
            if let (Err(violation), Some(leader)) = (result, leader) {
                validator.report_misbehavior(leader, &format!("it proposed an invalid block: {violation}"));
            }
            result.is_ok()
        })
    }
}

impl<E: Environment> CertifiableAutomaton for Adapter<E> {
    /// Stores the notarized block, so that five banks hold every finalized block and its ancestors.
    async fn certify(&mut self, _: Round, payload: sha256::Digest) -> oneshot::Receiver<bool> {
        self.spawn_request(|validator| async move {
            validator.store_block(&validator.obtain_blocks(Digest(payload.0), 1).await[0]);
            true
        })
    }
}

impl<E: Environment> Relay for Adapter<E> {
    type Digest = sha256::Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    fn broadcast(&mut self, payload: sha256::Digest, _: Self::Plan) -> Feedback {
        self.validator.broadcast_proposal(&Digest(payload.0));
        Feedback::Ok
    }
}

impl<E: Environment> Reporter for Adapter<E> {
    type Activity = Activity<Scheme, sha256::Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let artifact = match activity {
            Activity::Notarization(certificate) => convert_certificate(&Certificate::Notarization(certificate)),
            Activity::Nullification(certificate) => convert_certificate(&Certificate::Nullification(certificate)),
            Activity::Finalization(certificate) => convert_certificate(&Certificate::Finalization(certificate)),
            Activity::Certification(certificate) => create_artifact(
                &certificate,
                ArtifactKind::Certification,
                Some(certificate.proposal.payload),
                Bytes::new(),
            ),
            _ => return Feedback::Ok,
        };
        let Artifact { round, kind, block_digest, .. } = artifact;
        let is_finalization = kind == ArtifactKind::Finalization;
        self.validator.log.append_artifact(artifact, None);
        match block_digest {
            _ if kind == ArtifactKind::Notarization => {}
            Some(digest) => self.validator.record_block_certificate(round.view, digest, is_finalization),
            None => {
                metrics::counter!("septet_consensus_nullified_views_total").increment(1);
                self.validator.record_nullification(round.view);
            }
        }
        Feedback::Ok
    }
}
