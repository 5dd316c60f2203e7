//! Blocks that are executed before they are known to be final.

use std::{sync::Arc, time::Duration};

use commonware_codec::{Decode as _, DecodeExt as _};
use commonware_consensus::{
    Viewable as _,
    simplex::{
        scheme::ed25519::Scheme,
        types::{Certificate, Vote},
    },
};
use commonware_cryptography::sha256;
use commonware_runtime::Clock as _;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use septet_crypto::{BANK_COUNT, BankId};
use septet_messages::validator::{Block, EngineChannel, PeerMessage, VotingMode};
use septet_simulation::{CrashKind, ProcessId};
use septet_validator::Hooks;

use crate::{BANKS, run_scenario, settle_payments};

/// Returns the view of a vote or certificate that supports a block.
fn find_supported_view(message: &PeerMessage) -> Option<u64> {
    let view = match message {
        PeerMessage::Engine { channel: EngineChannel::Votes, bytes, .. } => {
            let vote = Vote::<Scheme, sha256::Digest>::decode(bytes.clone()).unwrap();
            (!matches!(vote, Vote::Nullify(_))).then(|| vote.view())
        }
        PeerMessage::Engine { channel: EngineChannel::Certificates, bytes, .. } => {
            let certificate = Certificate::<Scheme, sha256::Digest>::decode_cfg(bytes.clone(), &BANK_COUNT).unwrap();
            (!matches!(certificate, Certificate::Nullification(_))).then(|| certificate.view())
        }
        _ => None,
    };
    view.map(|view| view.get())
}

/// One block that two leaders propose in turn.
#[derive(Default)]
struct RepeatedBlock {
    is_enabled: bool,
    block: Option<Block>,
    /// The views in which `block` has been proposed.
    views: Vec<u64>,
}

/// The leader that proposes the block after `earlier_count` others have.
struct RepeatingLeader {
    earlier_count: usize,
    repeated: Arc<Mutex<RepeatedBlock>>,
}

impl Hooks for RepeatingLeader {
    fn edit_proposal<'a>(&'a self, block: &'a mut Block) -> BoxFuture<'a, ()> {
        let repeated = &mut *self.repeated.lock();
        // The notarization of a child would keep the block from being abandoned.
        if repeated.block.as_ref().is_some_and(|repeated_block| repeated_block.compute_digest() == block.parent) {
            return Box::pin(std::future::pending());
        }
        if repeated.is_enabled && repeated.views.len() == self.earlier_count {
            let first_block = repeated.block.get_or_insert_with(|| block.clone());
            assert_eq!(first_block.parent, block.parent);
            repeated.views.push(block.get_round().unwrap().view.0);
            block.clone_from(first_block);
        }
        Box::pin(async {})
    }
}

/// Two banks alone see the block notarized in its first view, and a third alone would in the second. Both views are
/// nullified, so the signatures of these three and of the two leaders would certify an abandoned block.
#[test]
fn signs_no_block_in_a_second_view() {
    run_scenario(0, async |cluster, clients| {
        let banks = cluster.wait_for_next_term().await?;
        let repeated = Arc::new(Mutex::new(RepeatedBlock::default()));
        for (earlier_count, &bank) in banks[..2].iter().enumerate() {
            cluster.set_hooks(bank, Arc::new(RepeatingLeader { earlier_count, repeated: repeated.clone() }));
        }

        settle_payments(clients, 4).await?;
        let signers = Arc::new(Mutex::new(Vec::<BankId>::new()));
        let finalize_voters = Arc::new(Mutex::new(std::collections::BTreeSet::new()));
        let (filtered, recorded_signers, recorded_voters) =
            (repeated.clone(), signers.clone(), finalize_voters.clone());
        cluster.filter_messages(move |sender, recipient, message| {
            let RepeatedBlock { block: Some(block), views, .. } = &*filtered.lock() else { return true };
            if matches!(message, PeerMessage::CheckpointSignature { block_digest, .. } if *block_digest == block.compute_digest()) {
                recorded_signers.lock().push(sender);
            }
            if let PeerMessage::Engine { channel: EngineChannel::Votes, bytes, .. } = message
                && let Ok(Vote::Finalize(vote)) = Vote::<Scheme, sha256::Digest>::decode(bytes.clone())
                && vote.proposal.payload.0 == block.compute_digest().0
            {
                recorded_voters.lock().insert(sender);
            }
            let index = find_supported_view(message).and_then(|view| views.iter().position(|&other| other == view));
            // A bank learns of a proposal from the vote of its leader.
            index.is_none_or(|index| sender == banks[index] || [&banks[5..], &banks[4..5]][index].contains(&recipient))
        });
        repeated.lock().is_enabled = true;
        while repeated.lock().views.len() < 2 {
            clients.settle_payment().await?;
        }
        settle_payments(clients, 3).await?;

        assert_eq!(*finalize_voters.lock(), banks[5..].iter().copied().collect(), "the voters for the abandoned block");
        // With two honest signatures, three keys that are stolen after the epoch would complete a certificate.
        assert_eq!(*signers.lock(), [], "the signers of the abandoned block");
        assert!(cluster.list_accused_banks().contains(&banks[1]));
        Ok(())
    });
}

/// The syncs are slower than the network, and after the restart no old vote for a block arrives. A block therefore
/// survives only if the votes that its signatures stand for were durable.
#[test]
fn keeps_a_certified_block_when_all_banks_lose_power() {
    run_scenario(0, async |cluster, clients| {
        let mut unsynced_count = 0;
        // A store can sync a block between its finalization and its certificate, so the rounds repeat until none has.
        let kinds = [CrashKind::PowerLoss, CrashKind::TornWrites, CrashKind::PowerLoss];
        for (round_index, kind) in kinds.into_iter().cycle().take(30).enumerate() {
            if round_index >= kinds.len() && unsynced_count > 0 {
                break;
            }
            cluster.set_sync_duration(&BANKS, Duration::from_millis(40));
            let highest_view = Arc::new(Mutex::new(0));
            let recorded_view = highest_view.clone();
            cluster.filter_messages(move |_, _, message| {
                let mut view = recorded_view.lock();
                *view = find_supported_view(message).unwrap_or(0).max(*view);
                true
            });
            clients.settle_payment().await?;
            cluster.crash_banks(&BANKS, kind);
            let served_height = cluster.get_served_height();

            cluster.reset_conditions();
            let last_old_view = *highest_view.lock();
            cluster.filter_messages(move |_, _, message| {
                let is_vote = matches!(message, PeerMessage::Engine { channel: EngineChannel::Votes, .. });
                !is_vote || find_supported_view(message).is_none_or(|view| view > last_old_view)
            });
            let stored_heights = BANKS.map(|bank| cluster.read_stored_height(bank).unwrap());
            unsynced_count += usize::from(stored_heights.iter().all(|&height| height < served_height));
            cluster.start_banks(&BANKS);
            cluster.wait_until_ready(&BANKS).await?;
        }
        assert!(unsynced_count > 0, "some ledger store always had the certified block");
        Ok(())
    });
}

/// The engine counts the own finalize vote at once, so bank 1 alone has a finalization that a power loss would undo.
#[test]
fn finalizes_no_block_on_an_unsynced_vote_after_isolation() {
    run_scenario(0, async |cluster, _| {
        cluster.filter_messages(|sender, _, message| match message {
            PeerMessage::Engine { channel: EngineChannel::Votes, bytes, .. } if BANKS[5..].contains(&sender) => {
                !matches!(Vote::<Scheme, sha256::Digest>::decode(bytes.clone()), Ok(Vote::Finalize(_)))
            }
            PeerMessage::Engine { channel: EngineChannel::Votes, .. } | PeerMessage::Proposal(_) => true,
            _ => !BANKS[5..].contains(&sender),
        });
        cluster.block_syncs(ProcessId::Validator(BANKS[0]));
        cluster.context.sleep(Duration::from_secs(5)).await;
        let expected_height = cluster.get_status(BANKS[0]).await.unwrap().finalized_height;

        cluster.crash_banks(&BANKS[1..], CrashKind::Kill);
        let is_observing =
            async || cluster.get_status(BANKS[0]).await.filter(|status| status.mode == VotingMode::Observing);
        assert_eq!(cluster.wait_for("bank 1 to stop voting", is_observing).await?.finalized_height, expected_height);
        cluster.crash_banks(&BANKS[..1], CrashKind::PowerLoss);
        Ok(())
    });
}
