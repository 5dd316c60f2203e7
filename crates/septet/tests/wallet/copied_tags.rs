//! A bank that can make a wallet read a note of its choice recognizes that wallet's sync.

use crate::gateway::Exchange;
use crate::network::{HOME_BANK, Network};
use crate::traffic::{create_output, derive_payment_tag, set_output};
use crate::user::{RESTORE_WITHOUT_SCAN, User};
use septet_api::reads::{Share, Table};
use septet_crypto::{Amount, FieldElement, Nullifier};
use septet_ledger::{NoteTag, PaymentBody};
use septet_wallet::{Instruction, Memo, PaymentId};
use std::collections::BTreeSet;

/// Returns the number of payments' outputs that `user` has read since the last call. Each has one share of bits,
/// however many banks got it.
fn count_note_reads(user: &User) -> usize {
    let exchanges = user.gateways.take_exchanges();
    let reads = exchanges.iter().filter_map(Exchange::to_reads).flat_map(|request| request.tables);
    let reads = reads.filter(|read| matches!(&read.table, Table::Notes { bucket, .. } if bucket.prefix_bits == 0));
    let get_bits = |share| if let Share::Bits(bits) = share { Some(bits) } else { None };
    reads.flat_map(|read| read.shares).filter_map(get_bits).collect::<BTreeSet<_>>().len()
}

/// Without the trapdoor of the simulated proofs, this takes 256 times as many hashes for each byte of `prefix`.
fn draw_nullifier(prefix: &[u8]) -> Nullifier {
    let mut bytes = [0; 32];
    rand::fill(&mut bytes[..31]);
    bytes[..prefix.len()].copy_from_slice(prefix);
    Nullifier(FieldElement::from_bytes(bytes).unwrap())
}

impl Network {
    /// Commits three payments to other accounts, with `tag` in both outputs and a nullifier 0 that has `prefix`.
    async fn commit_copies(&self, tag: NoteTag, prefix: &[u8]) {
        let edit_body = |body: &mut PaymentBody, (): &()| {
            body.outputs.iter_mut().for_each(|output| output.tag = tag);
            body.nullifiers[0] = draw_nullifier(prefix);
        };
        self.commit_payments(&[(); 3], edit_body).await;
    }
}

/// The copies that precede a payment share four bytes of its nullifier, and those that follow it eight.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_no_output_with_a_copied_tag() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    let request = user.create_requests(1).await.remove(0);
    let sync_wallet = async || (user.sync_balance().await, count_note_reads(&user));

    for expected in ["11.00", "12.00"] {
        let nullifier = draw_nullifier(&[]);
        let (tag, nullifier_bytes) = (derive_payment_tag(request.tag, &nullifier), nullifier.0.as_bytes());
        network.commit_copies(tag, &nullifier_bytes[..4]).await;
        let edit_body = |body: &mut PaymentBody, output: &_| {
            body.nullifiers[0] = nullifier;
            set_output(body, output);
        };
        network.commit_payments(&[Some(create_output(&request, 100, 100))], edit_body).await;
        for expected_read_count in [1, 0] {
            network.commit_copies(tag, &nullifier_bytes[..8]).await;
            assert_eq!(sync_wallet().await, (expected.into(), expected_read_count));
        }
    }

    let withdrawal = Instruction::for_withdrawal(HOME_BANK, Amount(500), Memo::default(), PaymentId::generate());
    let body = user.open_wallet().prepare_payment(&withdrawal).await.unwrap().body;
    let (change_tag, nullifier_bytes) = (body.outputs[0].tag, body.nullifiers[0].0.as_bytes());
    network.commit_copies(change_tag, &nullifier_bytes[..4]).await;
    user.open_wallet().submit_pending_payments().await.unwrap();
    network.commit_copies(change_tag, &nullifier_bytes[..8]).await;
    assert_eq!(sync_wallet().await, ("7.00".into(), 1));

    let history = user.run_command(&["history"]).await;
    user.delete_wallet().await;
    user.run_command(&RESTORE_WITHOUT_SCAN).await;
    assert_eq!((user.run_command(&["history"]).await, count_note_reads(&user)), (history, 3));
}
