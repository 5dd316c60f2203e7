//! Notarize votes that a validator sends before the parent block is notarized.

use std::{sync::Arc, time::Duration};

use commonware_codec::{DecodeExt as _, Encode as _};
use commonware_consensus::{
    simplex::{
        scheme::ed25519::Scheme,
        types::{Notarize, Proposal, Vote},
    },
    types::Round,
};
use commonware_cryptography::sha256;
use commonware_runtime::Clock as _;
use commonware_utils::ordered::Set;
use parking_lot::Mutex;
use septet_crypto::{BankId, hash_value};
use septet_fixtures::derive_link_key;
use septet_ledger::Role;
use septet_link::{convert_public_key, convert_signing_key};
use septet_messages::validator::{Block, BlockFormat, EngineChannel, PeerMessage};
use septet_simulation::{CrashKind, GENESIS};
use septet_validator::Hooks;

use crate::{BANKS, run_scenario, settle_payments};

/// As many as a validator votes for beyond a notarized block.
const FORK_LENGTH: usize = 9;

fn create_signer(bank: BankId) -> Scheme {
    let keys = BANKS.map(|bank| convert_public_key(&derive_link_key(bank, Role::Validator).get_public_key()));
    let namespace = hash_value("septet/consensus/v1", &GENESIS.get_ledger_id());
    let signing_key = convert_signing_key(&derive_link_key(bank, Role::Validator));
    Scheme::signer(&namespace.0, Set::from_iter_dedup(keys), signing_key).unwrap()
}

/// A leader that extends one of its blocks with empty blocks that only `victim` receives.
struct ForkingLeader {
    signer: Scheme,
    victim: BankId,
    /// The last empty block that `victim` has received.
    head: Mutex<Option<Arc<Block>>>,
    has_forked: Mutex<bool>,
}

impl ForkingLeader {
    fn create_fork(&self, mut block: Block, mut proposal: Proposal<sha256::Digest>) -> Vec<PeerMessage> {
        let mut messages = Vec::new();
        for _ in 0..FORK_LENGTH {
            block =
                Block { parent: block.compute_digest(), height: block.height + 1, time_ms: block.time_ms + 1, ..block };
            let BlockFormat::V2 { round, .. } = &mut block.format else { unreachable!("every proposal has version 2") };
            round.view = round.view + 1;
            let epoch = round.epoch;
            let engine_round = Round::new(proposal.round.epoch(), proposal.round.view().next());
            proposal = Proposal::new(engine_round, proposal.round.view(), sha256::Digest(block.compute_digest().0));
            let vote = Vote::Notarize(Notarize::sign(&self.signer, proposal.clone()).unwrap());
            messages.push(PeerMessage::Proposal(Arc::new(block.clone())));
            messages.push(PeerMessage::Engine { epoch, channel: EngineChannel::Votes, bytes: vote.encode() });
        }
        messages
    }
}

impl Hooks for ForkingLeader {
    fn edit_messages(&self, recipient: BankId, messages: &mut Vec<PeerMessage>) {
        if recipient != self.victim || *self.has_forked.lock() {
            return;
        }
        for message in messages.clone() {
            match message {
                PeerMessage::Proposal(block) if block.batches.is_empty() => *self.head.lock() = Some(block),
                // The victim has seen the notarization by now, so its window reaches the end of the fork.
                PeerMessage::Engine { channel: EngineChannel::Votes, bytes, .. } => {
                    if let Vote::Finalize(vote) = Vote::<Scheme, sha256::Digest>::decode(bytes).unwrap()
                        && let Some(head) = self.head.lock().take()
                    {
                        messages.extend(self.create_fork(Block::clone(&head), vote.proposal));
                        *self.has_forked.lock() = true;
                    }
                }
                _ => {}
            }
        }
    }
}

/// The victim votes for the fork and is restored from an earlier backup. The leader then finalizes its nonce in the fork's first view, and
/// proposes other blocks in the remaining ones. The monitor fails the run if the victim votes for any of them.
#[test]
fn sends_no_second_vote_in_the_views_after_its_nonce() {
    run_scenario(0, async |cluster, clients| {
        let banks = cluster.wait_for_next_term().await?;
        let victim = banks[3];
        let leader = Arc::new(ForkingLeader {
            signer: create_signer(banks[0]),
            victim,
            head: Mutex::default(),
            has_forked: Mutex::default(),
        });
        cluster.context.sleep(Duration::from_millis(200)).await;
        let first_view_count = cluster.count_voted_views(victim);
        let backup = cluster.copy_disks();
        cluster.set_hooks(banks[0], leader);
        let has_voted = async || (cluster.count_voted_views(victim) > first_view_count + FORK_LENGTH).then_some(());
        cluster.wait_for("the votes for the fork", has_voted).await?;

        cluster.crash_banks(&[victim], CrashKind::Kill);
        cluster.replace_disks(&[victim], &backup);
        cluster.start_banks(&[victim]);
        cluster.wait_until_ready(&[victim]).await?;
        clients.select_banks(&banks[4..]);
        settle_payments(clients, FORK_LENGTH).await?;
        assert_eq!(cluster.wait_for_next_term().await?[0], banks[1], "the leader's term ended before the fork did");
        Ok(())
    });
}
