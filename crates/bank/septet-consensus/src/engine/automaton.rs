//! The engine's requests for blocks, and its reports of certificates.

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
use septet_messages::validator::View;
use tokio::sync::oneshot;

use super::{
    Adapter,
    artifact::{Certificate, convert_certificate, create_artifact, get_round},
};
use crate::{
    Application, Participant,
    log::{Artifact, ArtifactKind},
};

impl<E: Environment, A: Application> Adapter<E, A> {
    /// Runs `task` until it completes or the engine drops the receiver.
    fn spawn_request<T, Fut>(&self, task: impl FnOnce(Participant<E, A>) -> Fut) -> oneshot::Receiver<T>
    where
        T: Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
    {
        let (mut sender, receiver) = oneshot::channel();
        let task = task(self.participant.clone());
        self.participant.context.child("request").spawn(|_| async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                result = task => drop(sender.send(result)),
            }
        });
        receiver
    }
}

impl<E: Environment, A> Participant<E, A> {
    /// Never returns if this bank may have sent a notarize vote in `view` that its log lacks.
    async fn wait_for_vote_permission(&self, view: View) {
        if self.log.read_state(|state| state.may_lack_notarize_vote(view)) {
            std::future::pending().await
        }
    }
}

impl<E: Environment, A: Application> Automaton for Adapter<E, A> {
    type Context = Context<sha256::Digest, PublicKey>;
    type Digest = sha256::Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<sha256::Digest> {
        let round = get_round(&context);
        let parent_digest = Digest(context.parent.1.0);
        self.spawn_request(|participant| async move {
            participant.wait_for_vote_permission(round.view).await;
            sha256::Digest(participant.application.propose_block(round, parent_digest).await.0)
        })
    }

    async fn verify(&mut self, context: Self::Context, payload: sha256::Digest) -> oneshot::Receiver<bool> {
        let leader = self.voters.find_bank(&context.leader);
        self.spawn_request(|participant| async move {
            let round = get_round(&context);
            participant.wait_for_vote_permission(round.view).await;
            let result =
                participant.application.verify_block(round, Digest(context.parent.1.0), Digest(payload.0)).await;
            if let (Err(violation), Some(leader)) = (result, leader) {
                participant
                    .application
                    .report_misbehavior(leader, &format!("it proposed an invalid block: {violation}"));
            }
            result.is_ok()
        })
    }
}

impl<E: Environment, A: Application> CertifiableAutomaton for Adapter<E, A> {
    /// Stores the notarized block, so that five banks hold every finalized block and its ancestors.
    async fn certify(&mut self, _: Round, payload: sha256::Digest) -> oneshot::Receiver<bool> {
        self.spawn_request(|participant| async move {
            participant.application.store_notarized_block(Digest(payload.0)).await;
            true
        })
    }
}

impl<E: Environment, A: Application> Relay for Adapter<E, A> {
    type Digest = sha256::Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    fn broadcast(&mut self, payload: sha256::Digest, _: Self::Plan) -> Feedback {
        self.participant.application.broadcast_proposal(&Digest(payload.0));
        Feedback::Ok
    }
}

impl<E: Environment, A: Application> Reporter for Adapter<E, A> {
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
        self.participant.log.append_artifact(artifact, None);
        match block_digest {
            _ if kind == ArtifactKind::Notarization => {}
            Some(digest) => self.participant.application.record_block_certificate(round.view, digest, is_finalization),
            None => {
                metrics::counter!("septet_consensus_nullified_views_total").increment(1);
                self.participant.application.record_nullification(round.view);
            }
        }
        Feedback::Ok
    }
}
