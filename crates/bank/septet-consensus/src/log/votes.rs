//! What a validator must remember so that it never signs conflicting votes.

use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, Read as _},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use septet_crypto::{BANK_COUNT, BankId, Digest, Signature};
use septet_messages::validator::{RestartConsent, RestartEpoch, Round, SignedRestart, View};

use crate::terms::OPTIMISTIC_VIEW_COUNT;

/// Own votes of this many views are kept after finalization, for comparison with the votes that peers show.
const RETAINED_VOTE_VIEW_COUNT: u64 = 2 * (OPTIMISTIC_VIEW_COUNT + 1);
/// Number of votes that are kept for each peer.
pub const RETAINED_PEER_VOTE_COUNT: usize = 3;

/// The kinds of artifact, in the order in which one view replays them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ArtifactKind {
    NotarizeVote,
    Notarization,
    /// This validator stores the notarized block.
    Certification,
    NullifyVote,
    Nullification,
    FinalizeVote,
    Finalization,
}

impl ArtifactKind {
    pub fn is_vote(self) -> bool {
        matches!(self, Self::NotarizeVote | Self::NullifyVote | Self::FinalizeVote)
    }
}

/// A vote of this validator, or a verified certificate.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Artifact {
    pub round: Round,
    pub kind: ArtifactKind,
    pub block_digest: Option<Digest>,
    /// The engine's encoding.
    pub bytes: Bytes,
}

/// Whether the log permits voting.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LogStatus {
    /// The validator may have sent votes that the log lacks. An empty disk has this status.
    #[default]
    Incomplete,
    /// The log holds every vote above `after_view`, unless it was restored from a copy, or
    /// [`VoteState::may_lack_notarize_vote`] applies.
    Complete { after_view: View },
    /// The operator has agreed to an all-bank restart. The validator never votes in the current epoch again.
    Sealed(#[borsh(serialize_with = "serialize_consent", deserialize_with = "deserialize_consent")] RestartConsent),
    /// The validator has seen conflicting certificates and refuses to run.
    Halted { reason: String },
}

/// Follows a consent's epoch. Logs of version 0.3.0 and earlier have an optional signed root there, with the tag 0 or 1.
const CONSENT_FORMAT_TAG: u8 = 2;

fn serialize_consent(consent: &RestartConsent, writer: &mut impl io::Write) -> io::Result<()> {
    (consent.epoch, CONSENT_FORMAT_TAG, consent.time_ms, consent.discard_height, &consent.signed_restart)
        .serialize(writer)
}

fn deserialize_consent(reader: &mut impl io::Read) -> io::Result<RestartConsent> {
    let (epoch, tag): (_, u8) = BorshDeserialize::deserialize_reader(reader)?;
    if tag != CONSENT_FORMAT_TAG {
        Option::<(Digest, Signature)>::deserialize_reader(&mut [tag].as_slice().chain(reader))?;
        return Ok(RestartConsent { epoch, ..Default::default() });
    }
    let (time_ms, discard_height, signed_restart) = BorshDeserialize::deserialize_reader(reader)?;
    Ok(RestartConsent { epoch, time_ms, discard_height, signed_restart })
}

/// The durable consensus state, apart from blocks.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct VoteState {
    pub status: LogStatus,
    /// The restart that began the current epoch, unless that is epoch 0.
    pub restart: Option<SignedRestart>,
    /// The highest finalization of the epoch.
    pub finalization: Option<Artifact>,
    /// The artifacts above `finalization`, and the last own votes.
    artifacts: BTreeMap<(View, ArtifactKind), Artifact>,
    highest_voted_view: View,
    /// The last votes received from each bank, unverified.
    peer_votes: [VecDeque<Bytes>; BANK_COUNT],
}

impl VoteState {
    /// Returns the state at the start of the epoch that `restart` begins.
    pub fn new(status: LogStatus, restart: Option<SignedRestart>) -> Self {
        Self { status, restart, ..Self::default() }
    }

    /// Converts a state of format version 1.
    ///
    /// The meaning of a vote differs between the versions, so no validator may vote again in an epoch that began under
    /// version 1. The state is therefore sealed for the next epoch, which all seven banks start as after lost disks.
    pub fn seal_for_upgrade(mut self) -> Self {
        if matches!(self.status, LogStatus::Incomplete | LogStatus::Complete { .. }) {
            let epoch = RestartEpoch(self.get_epoch().0.saturating_add(1));
            self.status = LogStatus::Sealed(RestartConsent { epoch, ..Default::default() });
        }
        self
    }

    /// Records that the log may lack later records, so that no vote relies on it.
    pub fn mark_outdated(&mut self) {
        match &mut self.status {
            LogStatus::Complete { .. } => self.status = LogStatus::Incomplete,
            // The restart may have completed, and the validator may have voted in the new epoch.
            LogStatus::Sealed(consent) => consent.signed_restart = None,
            LogStatus::Incomplete | LogStatus::Halted { .. } => {}
        }
    }

    pub fn is_complete(&self) -> bool {
        matches!(self.status, LogStatus::Complete { .. })
    }

    /// Returns whether the validator has taken no part in consensus with this log.
    pub fn is_unused(&self) -> bool {
        let has_initial_status =
            matches!(self.status, LogStatus::Incomplete | LogStatus::Complete { after_view: View::ZERO });
        has_initial_status && self.restart.is_none() && self.finalization.is_none() && self.artifacts.is_empty()
    }

    pub fn get_epoch(&self) -> RestartEpoch {
        self.restart.as_ref().map_or(RestartEpoch::default(), |restart| restart.plan.epoch)
    }

    pub fn get_finalized_view(&self) -> View {
        self.finalization.as_ref().map_or(View::ZERO, |finalization| finalization.round.view)
    }

    /// Returns the artifacts above the highest finalization, in replay order.
    pub fn list_unfinalized_artifacts(&self) -> impl DoubleEndedIterator<Item = &Artifact> {
        self.artifacts.values().filter(|artifact| artifact.round.view > self.get_finalized_view())
    }

    /// Returns the notarization or finalization with the highest view.
    pub fn find_highest_block_certificate(&self) -> Option<&Artifact> {
        let notarization =
            self.list_unfinalized_artifacts().rfind(|artifact| artifact.kind == ArtifactKind::Notarization);
        notarization.or(self.finalization.as_ref())
    }

    /// Returns whether `artifact` changed the state.
    pub fn add_artifact(&mut self, artifact: &Artifact) -> bool {
        let is_obsolete = artifact.round.view <= self.get_finalized_view() && !artifact.kind.is_vote();
        if artifact.round.epoch != self.get_epoch() || is_obsolete {
            return false;
        }
        if artifact.kind.is_vote() {
            self.highest_voted_view = self.highest_voted_view.max(artifact.round.view);
        }
        if artifact.kind != ArtifactKind::Finalization {
            return self.artifacts.insert((artifact.round.view, artifact.kind), artifact.clone()).is_none();
        }
        let lowest_vote_view = self.get_lowest_retained_vote_view();
        self.artifacts
            .retain(|&(view, kind), _| view > artifact.round.view || (kind.is_vote() && view >= lowest_vote_view));
        self.finalization = Some(artifact.clone());
        true
    }

    /// Returns whether this bank may have sent a notarize vote in `view` before it drew its last startup nonce.
    ///
    /// It cannot have entered a view above the finalization of that nonce, but it votes ahead of its view.
    pub fn may_lack_notarize_vote(&self, view: View) -> bool {
        matches!(self.status, LogStatus::Complete { after_view }
            if after_view > View::ZERO && view <= after_view + OPTIMISTIC_VIEW_COUNT)
    }

    /// Returns whether `vote`, which this validator signed, proves that the log is outdated.
    pub fn lacks_vote(&self, vote: &Artifact) -> bool {
        let is_covered = matches!(self.status, LogStatus::Complete { after_view } if vote.round.view > after_view);
        let logged_vote = self.artifacts.get(&(vote.round.view, vote.kind));
        is_covered
            && !(vote.kind == ArtifactKind::NotarizeVote && self.may_lack_notarize_vote(vote.round.view))
            && vote.round.view >= self.get_lowest_retained_vote_view()
            && logged_vote.is_none_or(|logged_vote| logged_vote.block_digest != vote.block_digest)
    }

    /// Returns whether `vote` changed the state.
    pub fn add_peer_vote(&mut self, bank: BankId, vote: &Bytes) -> bool {
        let votes = &mut self.peer_votes[bank.to_index()];
        if votes.contains(vote) {
            return false;
        }
        if votes.len() == RETAINED_PEER_VOTE_COUNT {
            votes.pop_front();
        }
        votes.push_back(vote.clone());
        true
    }

    pub fn get_peer_votes(&self, bank: BankId) -> &VecDeque<Bytes> {
        &self.peer_votes[bank.to_index()]
    }

    fn get_lowest_retained_vote_view(&self) -> View {
        self.highest_voted_view.saturating_sub(RETAINED_VOTE_VIEW_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::{ArtifactKind::*, *};

    fn create_artifact(view: u64, kind: ArtifactKind) -> Artifact {
        Artifact {
            round: Round { view: View(view), ..Round::default() },
            kind,
            block_digest: Some(Digest([1; 32])),
            bytes: Bytes::new(),
        }
    }

    #[test]
    fn detects_only_votes_that_were_never_logged() {
        let mut state = VoteState::new(LogStatus::Complete { after_view: View::ZERO }, None);
        for view in 1..=50 {
            state.add_artifact(&create_artifact(view, NotarizeVote));
        }
        state.add_artifact(&create_artifact(90, Finalization));

        assert!((1..=50).all(|view| !state.lacks_vote(&create_artifact(view, NotarizeVote))));
        assert!(state.lacks_vote(&create_artifact(50, FinalizeVote)));
        assert!(state.lacks_vote(&create_artifact(51, NotarizeVote)));
        assert!(
            state.lacks_vote(&Artifact { block_digest: Some(Digest([2; 32])), ..create_artifact(50, NotarizeVote) })
        );
    }

    #[test]
    fn reads_the_consent_of_version_0_3_0() {
        const SEALED_TAG: u8 = 2;
        let expected = LogStatus::Sealed(RestartConsent { epoch: RestartEpoch(5), ..Default::default() });
        for signed_root in [None, Some((Digest([1; 32]), Signature([2; 64])))] {
            let bytes = septet_crypto::encode(&(SEALED_TAG, RestartEpoch(5), signed_root));
            assert_eq!(septet_crypto::decode::<LogStatus>(&bytes).unwrap(), expected);
        }
    }
}
