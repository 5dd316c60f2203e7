//! The newest certified anchor, against which a wallet verifies all other ledger data from a host.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{
    Digest, FieldElement, NoteCommitment, NotePath, PartialNoteTree, list_path_nodes, poseidon::Domain,
};
use septet_ledger::{CertifiedCheckpoint, Checkpoint, CurrentCommittee, view::ProvingParameters};

use crate::MailboxError;

/// Asks for the host's newest certified checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetContext {
    /// The host waits briefly for an anchor with this many notes. It sees the value, so a payment uses 0.
    pub min_note_count: u64,
}

/// Asks for the circuits and keys of the checkpoints with this `parameters_hash`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetParameters(pub Digest);

/// An unverified [`Context`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContextResponse {
    /// The host's newest checkpoint.
    pub certified_checkpoint: CertifiedCheckpoint,
    /// The complete nodes of its anchor whose parents are incomplete, by height and then by index.
    pub frontier_nodes: Vec<FieldElement>,
}

impl ContextResponse {
    /// Checks that the newest known committee certified the checkpoint, and that the frontier leads to its anchor.
    pub fn verify(&self, committee: &CurrentCommittee) -> Result<Context, MailboxError> {
        self.certified_checkpoint.verify(committee)?;
        let anchor = self.certified_checkpoint.checkpoint.anchor;
        let mut frontier = PartialNoteTree::default();
        frontier.extend(list_path_nodes(anchor.note_count, anchor.note_count).zip(self.frontier_nodes.iter().copied()));
        if frontier.get_frontier(anchor.note_count).map(|frontier| frontier.compute_root()) != Some(anchor.root) {
            return Err(MailboxError::Uncertified("frontier"));
        }
        Ok(Context { certified_checkpoint: self.certified_checkpoint.clone(), frontier })
    }
}

/// A verified checkpoint with the frontier of its anchor. Only its time shows whether it is recent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Context {
    certified_checkpoint: CertifiedCheckpoint,
    frontier: PartialNoteTree,
}

/// The verified path of one leaf under the anchor of a [`Context`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Witness {
    /// The input of a proof.
    pub path: NotePath,
    /// The complete nodes of the path. With them, a path under a later anchor needs a wider tile, or none.
    pub nodes: PartialNoteTree,
}

impl Context {
    /// Returns the checkpoint with its signatures.
    pub fn get_certified_checkpoint(&self) -> &CertifiedCheckpoint {
        &self.certified_checkpoint
    }

    /// Returns the checkpoint, which has the anchor, the freeze root and the hash of the parameters.
    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.certified_checkpoint.checkpoint
    }

    /// Returns the anchor's complete nodes whose parents are incomplete.
    pub fn get_frontier(&self) -> &PartialNoteTree {
        &self.frontier
    }

    /// Checks that the checkpoint commits to `parameters`.
    pub fn verify_parameters(&self, parameters: &ProvingParameters) -> Result<(), MailboxError> {
        parameters.verify(self.get_checkpoint()).map_err(|_| MailboxError::Uncertified("parameter set"))
    }

    /// Like [`Self::compute_witness`], for the leaf that `nodes` or the frontier has at `position`.
    pub fn compute_leaf_witness(&self, nodes: &PartialNoteTree, position: u64) -> Option<Witness> {
        let leaf = self.frontier.get_node((0, position)).or(nodes.get_node((0, position)))?;
        self.compute_witness(nodes, position, NoteCommitment(leaf))
    }

    /// Returns the path of `commitment` at `position`, if the unverified `nodes` and the frontier lead to the anchor.
    pub fn compute_witness(
        &self,
        nodes: &PartialNoteTree,
        position: u64,
        commitment: NoteCommitment,
    ) -> Option<Witness> {
        let anchor = self.get_checkpoint().anchor;
        let mut nodes = nodes.extract_paths(&[position], anchor.note_count);
        nodes.merge_nodes(self.frontier.clone());
        let path = nodes.compute_paths(&[position], anchor.note_count)?.pop()?;
        (path.compute_root(Domain::NoteNode, commitment.0)? == anchor.root.0).then_some(Witness { path, nodes })
    }
}
