//! The checks at the end of every simulation, when all banks run again.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result, ensure};
use septet_crypto::{BankId, EscrowKeystream, Nullifier, QUORUM};
use septet_escrow::{ChunkHeader, SealedChunk, VerifiedShares, combine_shares};
use septet_fixtures::{derive_link_key, derive_result_key};
use septet_ledger::{
    AccountKind, Disclosure, DisclosureTarget, LedgerEntry, Operation, OrderAction, OrderKind, ProvenBody, Recipients,
    Role, Sequence,
    view::{FindPayment, ListEntries, NullifierStatus},
};
use septet_link::Client;
use septet_messages::custodian::{
    CustodianProtocol, CustodianRequest, CustodianResponse, ShareRecipient, ShareRefusal, ShareRequest,
};
use septet_proof::TransitionInputs;
use septet_store::MemoryDisk;

use crate::{
    Clients, Cluster, ProcessId,
    clients::Acknowledgement,
    cluster::QUERY_TIMEOUT,
    genesis::{COMMITTEES, GENESIS},
};

const RECIPIENT: BankId = BankId::ALL[0];
const LOOKUP_CONCURRENCY: usize = 32;
const REVEALED_PAYMENT_COUNT: usize = 3;

/// Checks that every bank's ledger has every acknowledged operation, and obeys the rules on nullifiers, freezes and holds.
pub async fn check_ledgers(clients: &Clients) -> Result<()> {
    let acknowledgements = clients.acknowledgements.lock().clone();
    let entry_counts = acknowledgements.iter().map(|Acknowledgement { operation, certificate, .. }| match operation {
        // The checkpoint also covers the order's effects.
        Operation::Order(_) => certificate.get_checkpoint().entry_count,
        _ => certificate.entry.sequence.0 + 1,
    });
    let entry_count = entry_counts.max().context("no operation was acknowledged")? as usize;
    let ledger = read_ledger(&clients.cluster, BankId::ALL[0], entry_count).await?;
    for &bank in &BankId::ALL[1..] {
        ensure!(
            read_ledger(&clients.cluster, bank, entry_count).await? == ledger,
            "the ledgers of banks 1 and {bank} differ"
        );
    }
    for Acknowledgement { operation, certificate, .. } in acknowledgements {
        certificate.verify(&clients.cluster.get_committees(), &operation.compute_hash())?;
        let sequence = certificate.entry.sequence;
        ensure!(
            ledger[sequence.0 as usize] == (certificate.entry, operation),
            "the acknowledged operation {sequence} is lost"
        );
    }
    check_spent_nullifiers(clients).await?;
    check_rules(&ledger)?;
    crate::holds::check_holds(&clients.cluster, &ledger).await
}

/// Checks that the key index of every bank, wherever it is, has the nullifiers of the acknowledged operations.
async fn check_spent_nullifiers(clients: &Clients) -> Result<()> {
    let cluster = &clients.cluster;
    for bank in BankId::ALL {
        let find_payment = async |nullifier| {
            let run_query =
                async || cluster.get_validator(bank).run_query(FindPayment(nullifier), QUERY_TIMEOUT).await.ok();
            let status = cluster.wait_for(&format!("a lookup at bank {bank}"), run_query).await?;
            ensure!(matches!(status, NullifierStatus::Spent(_)), "bank {bank} reports a spent nullifier as {status:?}");
            Ok(())
        };
        for nullifiers in clients.list_spent_nullifiers().chunks(LOOKUP_CONCURRENCY) {
            futures::future::try_join_all(nullifiers.iter().copied().map(&find_payment)).await?;
        }
    }
    Ok(())
}

/// Checks that no nullifier, id or tag repeats, that no account opens twice, and that no root outlives a freeze or hold.
fn check_rules(ledger: &[(LedgerEntry, Operation)]) -> Result<()> {
    let (mut unique_values, mut opened_accounts) = (BTreeSet::new(), BTreeSet::new());
    let (mut used_roots, mut stale_roots) = (BTreeSet::new(), BTreeSet::new());
    for (LedgerEntry { sequence, .. }, operation) in ledger {
        let (values, freeze_root) = match operation {
            Operation::Payment(body) => (body.nullifiers.to_vec(), Some(body.freeze_root)),
            Operation::Account(body) => {
                let freeze_root = match body.kind {
                    AccountKind::Private { freeze_root, .. } => Some(freeze_root),
                    AccountKind::Opening { account, .. } => {
                        ensure!(opened_accounts.insert(account), "operation {sequence} opens an account again");
                        None
                    }
                    AccountKind::Burn { .. } => None,
                };
                ([list_unique_values(&body.transition), vec![body.id_nullifier]].concat(), freeze_root)
            }
            Operation::Sweep(body) => (list_unique_values(&body.transition), None),
            Operation::Order(order) if matches!(order.content.get_kind(), OrderKind::Freeze | OrderKind::Hold) => {
                stale_roots.append(&mut used_roots);
                continue;
            }
            _ => continue,
        };
        ensure!(values.into_iter().all(|value| unique_values.insert(value)), "operation {sequence} is a double spend");
        if let Some(root) = freeze_root {
            ensure!(!stale_roots.contains(&root), "payment {sequence} uses a root from before a freeze");
            used_roots.insert(root);
        }
    }
    Ok(())
}

fn list_unique_values<const NOTE_COUNT: usize, const ELEMENT_COUNT: usize>(
    transition: &TransitionInputs<NOTE_COUNT, ELEMENT_COUNT>,
) -> Vec<Nullifier> {
    [&[transition.state_nullifier, Nullifier(transition.tracing_tag.0)][..], &transition.note_nullifiers].concat()
}

/// Returns the first `entry_count` entries of the ledger of `bank`, once it has them.
pub async fn read_ledger(cluster: &Cluster, bank: BankId, entry_count: usize) -> Result<Vec<(LedgerEntry, Operation)>> {
    let mut entries = Vec::new();
    let read_page = async || {
        let query = ListEntries {
            first_sequence: Sequence(entries.len() as u64),
            max_count: (entry_count - entries.len()) as u32,
        };
        entries.extend(cluster.validators[bank.to_index()].run_query(query, QUERY_TIMEOUT).await.ok()?);
        (entries.len() == entry_count).then_some(())
    };
    cluster.wait_for(&format!("{entry_count} ledger entries at bank {bank}"), read_page).await?;
    Ok(entries)
}

/// Checks the keys, that no custodian answers before a reveal commits, and that all seven then supply shares that decrypt.
pub async fn check_reveal(clients: &Clients) -> Result<()> {
    let key_set = &crate::keys::check_keys(&clients.cluster).await?;
    let acknowledgements = clients.acknowledgements.lock().clone();
    let payments: Vec<_> =
        acknowledgements.iter().filter(|payment| payment.plaintext.is_some()).take(REVEALED_PAYMENT_COUNT).collect();
    let targets: Vec<_> = payments
        .iter()
        .filter_map(|payment| DisclosureTarget::from_operation(&payment.certificate.entry, &payment.operation))
        .collect();
    let disclosure = Disclosure::new(&targets, Recipients { banks: BankId::ALL.into(), court_key: None });
    let chunk_digest = disclosure.chunk_digests[0];
    let order = clients.create_order(OrderAction::Reveal(disclosure));
    let cluster = &clients.cluster;
    let (order_id, epoch, targets) = (order.compute_id(), key_set.epoch, DisclosureTarget::build_chunk(&targets)?);
    let request = ShareRequest { order_id, recipient: ShareRecipient::CallingBank, epoch, chunk_index: 0, targets };
    for bank in BankId::ALL {
        let response = cluster.wait_for("a refusal", async || request_shares(cluster, bank, &request).await).await?;
        ensure!(response.is_err(), "bank {bank} sent shares for an uncommitted order");
    }
    septet_link::run_with_timeout(&cluster.context, crate::cluster::LIVENESS_TIMEOUT, clients.commit_order(order))
        .await
        .context("the reveal order timed out")?;

    let mut shares = Vec::<VerifiedShares>::new();
    for bank in BankId::ALL {
        let sealed = cluster
            .wait_for(&format!("the shares of bank {bank}"), async || {
                request_shares(cluster, bank, &request).await?.ok()
            })
            .await?;
        let header =
            ChunkHeader { ledger_id: GENESIS.get_ledger_id(), order_id, epoch, bank, chunk_index: 0, chunk_digest };
        let chunk = derive_result_key(RECIPIENT).open_chunk(&sealed)?;
        shares.push(chunk.verify(
            &header,
            &request.targets,
            key_set,
            &COMMITTEES.get_newest().get_bank(bank).custodian_key,
        )?);
    }
    for quorum in shares.array_windows::<QUORUM>() {
        for (payment, shared_point) in
            payments.iter().zip(combine_shares(quorum.each_ref()).context("the shares do not combine")?)
        {
            let (escrow, _) = payment
                .operation
                .to_proven_body()
                .and_then(ProvenBody::get_escrow)
                .context("a revealed operation has no escrow")?;
            ensure!(
                EscrowKeystream::derive(&shared_point.to_affine()).decrypt(&escrow).ok() == payment.plaintext,
                "a revealed payment is wrong"
            );
        }
    }
    Ok(())
}

async fn request_shares(
    cluster: &Cluster,
    bank: BankId,
    request: &ShareRequest,
) -> Option<Result<SealedChunk, ShareRefusal>> {
    let (context, key) =
        (cluster.create_context(RECIPIENT, MemoryDisk::default()), derive_link_key(RECIPIENT, Role::Console));
    let client = Client::<CustodianProtocol>::new(
        context,
        key,
        ProcessId::Custodian(bank).get_address(),
        COMMITTEES.get_newest().get_bank(bank).custodian_key,
    );
    client
        .call(CustodianRequest::Shares(request.clone()), 10 * QUERY_TIMEOUT)
        .await
        .ok()
        .map(CustodianResponse::into_chunk)
}
