//! A bank that can make a wallet read a note of its choice recognizes that wallet's sync.

use crate::gateway::Exchange;
use crate::network::Network;
use crate::traffic::{create_output, derive_payment_tag, set_output};
use crate::user::User;
use septet_api::reads::{Share, Table};
use septet_crypto::{FieldElement, Nullifier};
use septet_ledger::{AccountBody, NoteTag, view::GetBucket};
use std::collections::{BTreeMap, BTreeSet};

/// Returns the position of each read of a payment's output in `exchanges`, as three colluding banks would compute it.
fn list_read_positions(exchanges: &[Exchange]) -> Vec<u64> {
    // The distinct shares of each window, as sets of rows: first those of bits, and then those of seeds.
    let mut shares_by_window = BTreeMap::<_, [BTreeSet<BTreeSet<_>>; 2]>::new();
    for read in exchanges.iter().filter_map(Exchange::to_reads).flat_map(|request| request.tables) {
        let Table::Notes { bucket: GetBucket { prefix_bits: 0, positions, .. }, .. } = read.table else { continue };
        for share in read.shares {
            let rows = share.list_rows((positions.end - positions.start) as usize).into_iter().collect();
            let shares = shares_by_window.entry((positions.start, positions.end)).or_default();
            shares[usize::from(matches!(share, Share::Seed(_)))].insert(rows);
        }
    }
    let mut positions = Vec::new();
    for ((start, _), [bit_shares, seed_shares]) in shares_by_window {
        for (index, first) in seed_shares.iter().enumerate() {
            for mask in seed_shares.iter().take(index).map(|second| first ^ second) {
                for bits in &bit_shares {
                    if let [&row] = bits.symmetric_difference(&mask).take(2).collect::<Vec<_>>()[..] {
                        positions.push(start + row);
                    }
                }
            }
        }
    }
    positions
}

/// Returns the number of reads of an output since the last call. Two reads of one output count twice.
fn count_note_reads(user: &User) -> usize {
    list_read_positions(&user.gateways.take_exchanges()).len()
}

/// Without the trapdoor of the simulated proofs, this takes 256 times as many hashes for each byte of `prefix`.
fn draw_nullifier(prefix: &[u8]) -> Nullifier {
    let mut bytes = [0; 32];
    rand::fill(&mut bytes[..31]);
    bytes[..prefix.len()].copy_from_slice(prefix);
    Nullifier(FieldElement::from_bytes(bytes).unwrap())
}

impl Network {
    /// Commits three payments to other accounts, with `tag` and a state nullifier that shares exactly
    /// its first `shared_count` bytes with `nullifier_bytes`.
    async fn commit_copies(&self, tag: NoteTag, nullifier_bytes: &[u8], shared_count: usize) {
        let prefix = &[&nullifier_bytes[..shared_count], &[!nullifier_bytes[shared_count]]].concat();
        let edit_body = |body: &mut AccountBody, (): &()| {
            body.output.tag = tag;
            body.transition.state_nullifier = draw_nullifier(prefix);
        };
        self.commit_payments(&[(); 3], edit_body).await;
    }
}

/// The copies that precede a payment share four bytes of its nullifier, and those that follow it eight.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_no_output_with_a_copied_tag() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    user.gateways.prevent_read_retries();
    let request = user.create_requests(1).await.remove(0);
    let sync_wallet = async || {
        network.wait_for_anchor().await;
        (user.run_command(&["sync", "--full"]).await["balance"]["available"].take(), count_note_reads(&user))
    };

    for expected in ["11.00", "12.00"] {
        let nullifier = draw_nullifier(&[]);
        let (tag, nullifier_bytes) =
            (derive_payment_tag(request.get_lookup_tag().0, &nullifier), nullifier.0.as_bytes());
        network.commit_copies(tag, nullifier_bytes, 4).await;
        let edit_body = |body: &mut AccountBody, output: &_| {
            body.transition.state_nullifier = nullifier;
            set_output(body, output);
        };
        network.commit_payments(&[Some(create_output(&request, 100, 100))], edit_body).await;
        for expected_read_count in [1, 0] {
            network.commit_copies(tag, nullifier_bytes, 8).await;
            assert_eq!(sync_wallet().await, (expected.into(), expected_read_count));
        }
    }
}
