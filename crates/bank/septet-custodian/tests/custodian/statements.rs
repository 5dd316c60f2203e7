//! Statements and balance inquiries, compared with a model of the accounts.

use crate::account_model::{AccountOperation, Model, Step};
use crate::network::*;
use parking_lot::Mutex;
use rand::RngExt;
use septet_crypto::{AccountId, Amount, BankId, Digest, EscrowPoint, KeyEpoch, Month, OrderId, QUORUM, decode, encode};
use septet_escrow::{BadShareEvidence, ResultSecretKey, SignedShareChunk};
use septet_evidence::{
    BalanceProof, CollectedStatement, SealedStatement, SearchEnd, StatementBundle, StatementRowKind as Kind, Tracer,
    VerifiedStatement,
};
use septet_ledger::{
    execution::{LedgerState, Outcome},
    view::*,
    *,
};
use septet_messages::custodian::*;
use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

pub const DAY_MS: u64 = 86_400_000;

/// Moves block time to `time_ms`, and then waits for the due keys up to the next month, unless dealings are held.
pub async fn advance_time(network: &Network, time_ms: u64) {
    let get_time_ms = || network.ledger.get_state().checkpoint.time_ms;
    network.ledger.execute_block_after(time_ms - get_time_ms(), Vec::new());
    let has_due_keys = || {
        let LedgerState { extension, keys, checkpoint, .. } = network.ledger.get_state();
        let open_sharing = extension.month_keys.find_open_sharing(&keys, checkpoint.time_ms);
        open_sharing.is_none_or(|(month, _)| month.0 > compute_month(time_ms).0 + 1)
    };
    wait_until(|| network.faults.held_operations.lock().is_some() || has_due_keys()).await;
    network.ledger.execute_block(Vec::new());
}

pub async fn start_model(network: &Network, account_count: usize, seed: u64) -> Model {
    network.restart_custodians(1..=7).await;
    network.wait_for_epoch(0).await;
    network.wait_for_shares(1..=7, 0).await;
    network.ledger.commit_resolution(ResolutionAction::RetireCircuit { circuit_version: 1 });
    let mut model = Model::new(network.ledger.clone(), account_count, seed);
    (0..account_count).for_each(|index| _ = model.commit_deposit(index, 1_000_000));
    model
}

pub fn commit_action(network: &Network, action: OrderAction) -> (OrderId, Sequence) {
    let order = network.ledger.build_action_order(action);
    let operation = Operation::Order(network.ledger.approve_content(order.clone(), QUORUM));
    (order.compute_id(), network.ledger.commit_operations(&[operation])[0].sequence)
}

pub fn create_scope(accounts: &[AccountId], start_ms: u64, end_ms: u64) -> StatementScope {
    StatementScope { accounts: accounts.iter().copied().collect(), start_ms, end_ms, recipients: get_bank_recipients() }
}

pub async fn collect_statement(network: &Network, order_id: OrderId) -> (CollectedStatement, Vec<BadShareEvidence>) {
    let evidence = Mutex::new(Vec::new());
    let collector = network.create_collector(1);
    let collected = collector.collect_statement(&network.context, order_id, |item| evidence.lock().push(item)).await;
    (collected.unwrap(), evidence.into_inner())
}

/// Returns the deposits of `account` that were unabsorbed at the entry `end`.
fn add_unabsorbed_deposits(model: &Model, account: AccountId, end: Sequence) -> u64 {
    let deposits = model.transfers.iter().filter(|transfer| {
        (transfer.sender, transfer.recipient) == (None, account)
            && transfer.entry.sequence < end
            && transfer.absorption.is_none_or(|index| model.operations[index].entry.sequence > end)
    });
    deposits.map(|transfer| transfer.amount).sum()
}

/// Fetches the shares of the tracing keys of `month`, as the console of bank 1 can.
pub async fn fetch_tracing_shares(
    network: &Network,
    order_id: OrderId,
    month: Month,
) -> Box<[SignedShareChunk; QUORUM]> {
    let (result_key, mut shares) = (network.ledger.banks[0].secrets.read_result_key().unwrap(), Vec::new());
    for bank in [1, 3, 5, 6, 7] {
        let (recipient, step) = (ShareRecipient::CallingBank, TraceStep::GetShares(TraceChunkId::Tracing(month)));
        let request =
            CustodianRequest::Trace(TraceRequest { order_id, recipient, epoch: KeyEpoch(0), group_index: 0, step });
        let sealed = loop {
            match network.call_custodian(1, bank, request.clone()).await.into_chunk() {
                Err(ShareRefusal::EpochUnavailable) => tokio::time::sleep(Duration::from_millis(20)).await,
                result => break result.unwrap(),
            }
        };
        shares.push(result_key.open_chunk(&sealed).unwrap());
    }
    shares.try_into().unwrap()
}

/// Verifies `bundle`, and checks its rows, its balances and every point that it decrypts against `model`.
fn verify_against_model(model: &Model, bundle: &StatementBundle) -> VerifiedStatement {
    let verified =
        StatementBundle::from_bytes(&bundle.to_bytes()).unwrap().verify(model.ledger.get_committees()).unwrap();
    let (scope, order_entry) = (verified.order.get_statement_scope().unwrap(), verified.order.get_entry());
    let months = septet_evidence::list_traced_months(&verified.order, &bundle.keys.month_keys.schedule);
    let is_before_end = |entry: &LedgerEntry| entry.time_ms < scope.end_ms && entry.sequence < order_entry.sequence;
    let is_in_period = |entry: &LedgerEntry| entry.time_ms >= scope.start_ms && is_before_end(entry);
    let is_traced = |operation: &AccountOperation| {
        months.contains(&operation.month) && operation.entry.sequence < order_entry.sequence
    };
    let (mut allowed_escrows, mut allowed_balances) = (HashSet::<EscrowPoint>::new(), HashSet::new());
    assert!(verified.statement.accounts.iter().map(|statement| &statement.account).eq(&scope.accounts));
    for statement in &verified.statement.accounts {
        let (account, mut expected) = (statement.account, BTreeSet::new());
        // This is what the statement can know of the notes that were unabsorbed at the period's end.
        let mut note_total = 0;
        for transfer in model.transfers.iter().filter(|transfer| is_before_end(&transfer.entry)) {
            let (reference, sender) = (transfer.entry.to_reference(), transfer.sender.map(|(sender, _)| sender));
            let absorption = transfer.absorption.map(|index| &model.operations[index]);
            let is_known = if is_in_period(&transfer.entry) {
                absorption.is_some_and(is_traced) || sender.is_none_or(|sender| scope.accounts.contains(&sender))
            } else {
                let is_traced =
                    statement.has_all_subaccounts || transfer.entry.time_ms >= scope.compute_traced_times().start;
                sender.is_none() && is_traced && !months.is_empty()
            };
            let is_credit = is_known && transfer.recipient == account;
            if is_credit && absorption.is_none_or(|operation| !is_before_end(&operation.entry)) {
                note_total += u128::from(transfer.amount);
            }
            let (kind, counterparty) = match sender {
                _ if !is_in_period(&transfer.entry) => continue,
                Some(sender) if sender == account && is_credit => (Kind::OwnTransfer, Some(account)),
                Some(sender) if sender == account => (Kind::Outgoing, Some(transfer.recipient)),
                _ if !is_credit => continue,
                Some(_) => (Kind::Incoming, sender),
                None => (Kind::Deposit, None),
            };
            expected.insert((reference, kind as u8, counterparty, transfer.amount));
            allowed_escrows.extend(transfer.sender.map(|(_, ephemeral_key)| ephemeral_key));
        }
        for operation in
            model.operations.iter().filter(|operation| operation.account == account && is_in_period(&operation.entry))
        {
            let withdrawal = (operation.entry.to_reference(), Kind::Withdrawal as u8, None, operation.withdrawal);
            expected.extend((operation.withdrawal > 0).then_some(withdrawal));
            allowed_escrows.insert(operation.ephemeral_key);
            allowed_balances.insert(operation.ephemeral_key);
        }
        assert!(statement.rows.is_sorted_by_key(|row| row.reference));
        let mut actual = Vec::from_iter(
            statement.rows.iter().map(|row| (row.reference, row.kind as u8, row.counterparty, row.amount.0)),
        );
        actual.sort();
        assert_eq!(actual, Vec::from_iter(expected));

        let add_balances = |operations: &[&AccountOperation]| {
            note_total + operations.iter().map(|operation| u128::from(operation.balance)).sum::<u128>()
        };
        let initial = model.list_last_operations(account, |operation| {
            is_traced(operation) && operation.entry.time_ms < scope.start_ms
        });
        allowed_balances.extend(initial.iter().map(|operation| operation.ephemeral_key));
        let last =
            model.list_last_operations(account, |operation| is_traced(operation) && is_before_end(&operation.entry));
        assert_eq!(
            statement.closing_balance,
            (statement.has_all_subaccounts || !last.is_empty()).then(|| add_balances(&last))
        );
        let totals = statement.compute_totals();
        assert_eq!(
            statement.opening_balance.map(|balance| balance + totals.credit - totals.debit),
            statement.closing_balance
        );
        if statement.has_all_subaccounts {
            let all = model.list_last_operations(account, |operation| is_before_end(&operation.entry));
            assert_eq!(statement.closing_balance, Some(add_balances(&all)));
        }
    }
    let ledger_id = model.ledger.genesis.get_ledger_id();
    for header in bundle.shares.iter().flatten().map(|signed| signed.chunk.header) {
        let is_harmless = header.ledger_id == ledger_id || verified.cheating_banks.contains(&header.bank);
        assert!(is_harmless, "the bundle has bank {}'s valid share of a monthly key", header.bank);
    }
    for chunk in bundle.trace.list_chunks() {
        let allowed = if chunk.id.get_month().is_some() { &allowed_balances } else { &allowed_escrows };
        assert!(
            chunk.targets.get_points().iter().all(|point| allowed.contains(point)),
            "{:?} decrypts too much",
            chunk.id
        );
    }
    verified
}

#[test]
fn agrees_with_the_model_over_months_with_a_late_key() {
    run_test(async |network| {
        let mut model = start_model(network, 7, 1).await;
        let [dormant, late, never_opened] = [4, 5, 6];
        model.commit_step(
            &network.ledger.get_state(),
            Step { account_index: dormant, notes: vec![dormant], ..Step::default() },
        );
        // No dealing commits until the middle of month 2, so month 0 continues until then and month 1 never gets a key.
        *network.faults.held_operations.lock() = Some(Vec::new());
        for day in (4..170).step_by(6) {
            if day == 76 {
                *network.faults.held_operations.lock() = None;
            }
            let boundary_ms = compute_month_start_ms(Month(5));
            if day == 154 {
                // This operation has the key of month 4, and commits in month 5.
                advance_time(network, boundary_ms - 600_000).await;
                let old_state = network.ledger.get_state();
                advance_time(network, boundary_ms + 1_000).await;
                model.commit_step(&old_state, Step { account_index: late, notes: vec![late], ..Step::default() });
                assert_eq!(model.operations.last().unwrap().month, Month(4));
            }
            advance_time(network, day * DAY_MS).await;
            let depositor = model.rng.random_range(0..4);
            model.commit_deposit(depositor, day);
            model.commit_random_steps(4, 12);
        }
        let schedule = network.ledger.get_state().extension.month_keys.schedule.clone();
        assert_eq!([1, 2].map(|month| schedule.get_key(Month(month)).is_some()), [false, true]);

        let accounts = [0, 1, dormant, late, never_opened].map(|index| model.account_ids[index]);
        let block_time_ms = model.operations[200].entry.time_ms;
        let periods = [
            (0, u64::MAX, &[0, 2, 3, 4, 5][..]),
            (35 * DAY_MS, 45 * DAY_MS, &[0, 2]),
            (95 * DAY_MS, block_time_ms, &[0, 2, 3, 4]),
            (block_time_ms, block_time_ms + 1, &[0, 2, 3, 4]),
            (compute_month_start_ms(Month(5)), 161 * DAY_MS, &[4, 5]),
            (400 * DAY_MS, 401 * DAY_MS, &[]),
        ];
        let orders = periods.map(|(start_ms, end_ms, _)| {
            commit_action(network, OrderAction::Statement(create_scope(&accounts, start_ms, end_ms))).0
        });
        let (balance_order, sequence) = commit_action(network, OrderAction::Balances { accounts: accounts.into() });
        // No order discloses these.
        model.commit_random_steps(7, 30);

        assert!(network.ledger.archive_history(Duration::ZERO, 20_000) > 5);
        let mut kinds = BTreeSet::new();
        for (order_id, (_, _, months)) in orders.into_iter().zip(periods) {
            let (collected, evidence) = collect_statement(network, order_id).await;
            let verified = verify_against_model(&model, &collected.bundle);
            assert_eq!((&verified.statement, evidence.len()), (&collected.statement, 0));
            assert!(
                septet_evidence::list_traced_months(&verified.order, &schedule).iter().map(|month| &month.0).eq(months)
            );
            for statement in &verified.statement.accounts {
                kinds.insert(statement.describe_balances());
                kinds.extend(statement.rows.iter().map(|row| row.kind.get_label()));
            }
        }
        let expected = "Deposit, Incoming payment, Outgoing payment, Transfer within the account, Withdrawal, lower bound, \
                        lower bound of active subaccounts, unknown";
        assert_eq!(Vec::from_iter(kinds).join(", "), expected);

        // Bank 7 is no recipient of the statements, but every bank may read balances.
        let balances = network
            .create_collector(7)
            .collect_balances(&network.context, balance_order, &accounts.into(), |_| panic!())
            .await
            .unwrap();
        let add_balances = |account| {
            let operations = model.list_last_operations(account, |operation| operation.entry.sequence < sequence);
            let deposit_total = add_unabsorbed_deposits(&model, account, sequence);
            (account, Amount(deposit_total + operations.iter().map(|operation| operation.balance).sum::<u64>()))
        };
        assert_eq!((balances.sequence, balances.sums), (sequence, accounts.map(add_balances).into()));
    });
}

#[test]
fn traces_the_first_operation_that_a_truncated_search_has_not_read() {
    run_test(async |network| {
        let mut model = start_model(network, 2, 8).await;
        advance_time(network, DAY_MS).await;
        for (account_index, subaccount, notes) in [(0, 0, vec![0]), (1, 0, vec![1])] {
            model
                .commit_step(&network.ledger.get_state(), Step { account_index, subaccount, notes, ..Step::default() });
        }
        for subaccount in [1, 0, 1, 1, 0, 0] {
            model.commit_step(&network.ledger.get_state(), Step { subaccount, ..Step::default() });
        }
        let (order_id, _) = commit_action(network, OrderAction::Statement(create_scope(&model.account_ids, 0, DAY_MS)));
        let bundle = collect_statement(network, order_id).await.0.bundle;
        let verified = verify_against_model(&model, &bundle);
        assert_eq!((verified.statement.count_rows(), verified.statement.list_gaps()), (2, Vec::new()));

        // The subaccounts of the first account have 4 and 3 operations, and the second account has 1.
        let (order, collector) = (Arc::new(verified.order), network.create_collector(1));
        for (max_later_operations, expected_index) in [(8, None), (7, Some(7)), (5, Some(5)), (3, Some(3))] {
            let tracer =
                Tracer { context: &network.context, ledger: &collector.ledger, order: &order, max_later_operations };
            let targets = tracer.find_targets(0, vec![Month(0)]).await.unwrap().unwrap();
            let shares = fetch_tracing_shares(network, order_id, Month(0)).await;
            let secrets = targets.find_chunk(Month(0)).unwrap().recover_secrets(&order, &bundle.keys, &shares).unwrap();
            let keys = [(Month(0), targets.derive_keys(Month(0), &secrets))].into();
            let trace = tracer.trace_accounts(targets, &keys, &Default::default()).await.unwrap();
            let expected = expected_index.map(|index: usize| {
                let entry = model.operations[index].entry;
                (model.account_ids[0], SearchEnd { reference: entry.to_reference(), time_ms: entry.time_ms })
            });
            assert_eq!(*trace.get_search_ends(), expected.into_iter().collect(), "limit {max_later_operations}");
            assert_eq!(trace == bundle.trace, expected.is_none());
        }
    });
}

#[test]
fn names_the_cheating_bank_while_another_is_down_and_serves_a_court() {
    run_test(async |network| {
        let mut model = start_model(network, 3, 2).await;
        (0..4).for_each(|_| model.commit_random_steps(3, 10));
        network.stop_custodians([2]).await;
        network.restart_custodian_with(5, |chunk| chunk.shares[0][0] ^= 1).await;
        let court_key = ResultSecretKey::from_seed(&[9; 32]);
        let registration =
            ResolutionAction::RegisterCourtKey { court: "Court 1".into(), court_key: court_key.get_public_key() };
        network.ledger.commit_resolution(registration);
        let mut scope = create_scope(&model.account_ids[..2], 0, u64::MAX);
        scope.recipients.court_key = Some(court_key.get_public_key());
        let (order_id, _) = commit_action(network, OrderAction::Statement(scope));
        // Bank 5 recovers its monthly share only on demand, and could otherwise answer for the escrows first.
        fetch_tracing_shares(network, order_id, Month(0)).await;
        let collect_for_court = async {
            network.create_collector(7).collect_sealed_statement(&network.context, order_id, drop).await.unwrap()
        };
        let ((collected, evidence), sealed) = tokio::join!(collect_statement(network, order_id), collect_for_court);

        let (committees, sealed) =
            (network.ledger.get_committees(), SealedStatement::from_bytes(&sealed.to_bytes()).unwrap());
        let relay_key = network.ledger.banks[6].secrets.read_result_key().unwrap();
        assert!(sealed.open(committees, &relay_key).is_err());
        let (opened, _) = sealed.open(committees, &court_key).unwrap();
        for bundle in [&collected.bundle, &opened] {
            let verified = verify_against_model(&model, bundle);
            assert_eq!((verified.statement.count_rows() > 20, verified.cheating_banks), (true, [get_bank(5)].into()));
            assert!(!verified.attesting_banks.contains(&get_bank(2)));
        }

        // An honest bank's shares of a monthly key are no evidence, and the bad ones are.
        let [evidence] = evidence.try_into().unwrap();
        assert_ne!(evidence.get_header().ledger_id, network.ledger.genesis.get_ledger_id());
        let (recipient, step) = (ShareRecipient::CallingBank, TraceStep::GetShares(TraceChunkId::Tracing(Month(0))));
        let request = TraceRequest { order_id, recipient, epoch: KeyEpoch(0), group_index: 0, step };
        let sealed = network.call_custodian(1, 1, CustodianRequest::Trace(request)).await.into_chunk().unwrap();
        let signed_chunk = network.ledger.banks[0].secrets.read_result_key().unwrap().open_chunk(&sealed).unwrap();
        assert_eq!(signed_chunk.chunk.header.chunk_digest, evidence.get_header().chunk_digest);
        let submit_blame = |accuser, evidence: BadShareEvidence| {
            network
                .ledger
                .execute_block(vec![network.ledger.sign_action(get_bank(accuser), BankAction::Blame(evidence.into()))])
                .1[0]
        };
        assert_eq!(
            submit_blame(3, BadShareEvidence { signed_chunk, ..evidence.clone() }),
            Outcome::Rejected(Rejection::InvalidEvidence)
        );
        assert!(matches!(submit_blame(1, evidence), Outcome::Accepted { .. }));
        assert_eq!(Vec::from_iter(network.ledger.run_query(ListBlames).iter().map(|blame| blame.bank.get())), [5]);

        let verify_with = |edit: &dyn Fn(&mut StatementBundle)| {
            let mut bundle = collected.bundle.clone();
            edit(&mut bundle);
            format!("{:#}", bundle.verify(committees).unwrap_err())
        };
        let keep_four_attestations = |bundle: &mut StatementBundle| {
            bundle.attestations = bundle.attestations.clone().into_iter().take(4).collect()
        };
        assert_eq!(verify_with(&keep_four_attestations), "4 banks attest the operations, expected 5");
        let change_trace = |bundle: &mut StatementBundle| {
            bundle.trace = decode(&[&[1], &encode(&bundle.trace)[1..]].concat()).unwrap()
        };
        assert_eq!(verify_with(&change_trace), "the attestation of bank 1 is invalid");
        assert!(
            verify_with(&|bundle| _ = bundle.shares[2].remove(0)).ends_with("4 banks sent valid shares, expected 5")
        );
        assert!(verify_with(&|bundle| bundle.shares.swap(1, 2)).contains("is for another ledger, order"));

        // Bank 2 is a recipient, so only two banks attest the balances. The court has decrypted its own.
        let verified = collected.bundle.verify(committees).unwrap();
        assert_eq!(verified.balance_attesting_banks, Some([1, 3].map(get_bank).into()));
        assert!(verified.statement.accounts.iter().all(|account| account.describe_balances() == "unconfirmed"));
        let change_balance = |bundle: &mut StatementBundle| {
            let (BalanceProof::Banks(balances, _) | BalanceProof::Court(balances, _)) = &mut bundle.balances else {
                panic!()
            };
            balances[0][0].0 += 1;
        };
        assert_eq!(verify_with(&change_balance), "bank 1's attestation of the balances is invalid");
        assert_eq!(
            verify_with(&|bundle| {
                *bundle = opened.clone();
                change_balance(bundle)
            }),
            "the court's signature of the balances is invalid"
        );
    });
}

#[test]
fn releases_only_what_the_custodian_has_traced_for_a_committed_order() {
    run_test(async |network| {
        let mut model = start_model(network, 2, 3).await;
        (0..2).for_each(|_| model.commit_random_steps(2, 10));
        advance_time(network, 100 * DAY_MS).await;
        let [own_action, other_action] =
            [0, 1].map(|index| OrderAction::Statement(create_scope(&model.account_ids[index..=index], 0, DAY_MS)));
        let (other_id, _) = commit_action(network, other_action);
        let order = network.ledger.build_action_order(own_action);
        let create_request = |step| TraceRequest {
            order_id: order.compute_id(),
            recipient: ShareRecipient::CallingBank,
            epoch: KeyEpoch(0),
            group_index: 0,
            step,
        };
        let assert_refusal = async |caller, request, refusal| {
            assert_eq!(
                network.call_custodian(caller, 4, CustodianRequest::Trace(request)).await,
                CustodianResponse::Refusal(refusal)
            );
        };
        let key_request = create_request(TraceStep::GetShares(TraceChunkId::Tracing(Month(0))));
        assert_refusal(1, key_request.clone(), ShareRefusal::OrderNotCommitted).await;
        network.ledger.commit_operations(&[Operation::Order(network.ledger.approve_content(order.clone(), QUORUM))]);

        assert_refusal(4, key_request.clone(), ShareRefusal::NotRecipient).await;
        assert_refusal(
            1,
            TraceRequest { recipient: ShareRecipient::Court, ..key_request.clone() },
            ShareRefusal::NotRecipient,
        )
        .await;
        assert_refusal(1, TraceRequest { group_index: 1, ..key_request }, ShareRefusal::TargetsNotInOrder).await;
        let other_shares = fetch_tracing_shares(network, other_id, Month(0)).await;
        for (step, refusal) in [
            (TraceStep::GetShares(TraceChunkId::Tracing(Month(3))), ShareRefusal::TargetsNotInOrder),
            (TraceStep::StoreKeys(Month(0), other_shares), ShareRefusal::InvalidShares),
            (TraceStep::GetShares(TraceChunkId::Escrows(0)), ShareRefusal::TracingKeysMissing),
            (TraceStep::Attest, ShareRefusal::TracingKeysMissing),
        ] {
            assert_refusal(1, create_request(step), refusal).await;
        }

        // The validator of bank 6 conceals every tag, so its custodian attests another trace and its shares do not count.
        *network.faults.edit_answer.write() = Some(Box::new(|bank, _, answer| {
            if let Ok(QueryResult::FindTags(sequences)) = answer
                && bank == get_bank(6)
            {
                sequences.fill(None);
            }
        }));
        let (collected, evidence) = collect_statement(network, order.compute_id()).await;
        let verified = verify_against_model(&model, &collected.bundle);
        assert_eq!((verified.attesting_banks.contains(&get_bank(6)), evidence.len()), (false, 0));
        assert_refusal(
            1,
            create_request(TraceStep::GetShares(TraceChunkId::Escrows(1))),
            ShareRefusal::TargetsNotInOrder,
        )
        .await;

        // Bank 4 is no recipient, so it checks no balance. Bank 3 signs only what the secrets decrypt.
        let chunk = collected.bundle.trace.list_chunks().remove(0);
        let request = create_request(TraceStep::AttestBalances(chunk.id, chunk.targets.get_points().to_vec()));
        assert_refusal(1, request.clone(), ShareRefusal::TargetsNotInOrder).await;
        let response = network.call_custodian(1, 3, CustodianRequest::Trace(request)).await;
        assert_eq!(response, CustodianResponse::Refusal(ShareRefusal::InvalidShares));

        // The balance order has two groups, and its collection starts during a resharing.
        *network.faults.edit_answer.write() = None;
        let accounts = BTreeSet::from_iter(
            (0..MAX_STATEMENT_ACCOUNTS as u64).map(|number| AccountId(number.into())).chain(model.account_ids.clone()),
        );
        let (order_id, sequence) = commit_action(network, OrderAction::Balances { accounts: accounts.clone() });
        network.stop_custodians(5..=7).await;
        network.ledger.commit_resolution(ResolutionAction::Reshare);
        let collector = network.create_collector(1);
        let collect = collector.collect_balances(&network.context, order_id, &accounts, drop);
        let (balances, ()) = tokio::join!(collect, network.restart_custodians(5..=7));
        let expected = accounts.iter().map(|&account| {
            let balances = model.list_last_operations(account, |_| true).into_iter().map(|operation| operation.balance);
            (account, Amount(balances.sum::<u64>() + add_unabsorbed_deposits(&model, account, sequence)))
        });
        assert_eq!(balances.unwrap().sums, expected.collect());
        network.wait_for_epoch(1).await;
        verify_against_model(&model, &collect_statement(network, other_id).await.0.bundle);
    });
}

#[test]
fn attests_no_trace_under_a_key_state_that_lacks_a_month_of_the_order() {
    run_test(async |network| {
        let mut model = start_model(network, 1, 7).await;
        model.commit_step(&network.ledger.get_state(), Step { notes: vec![0], ..Step::default() });
        // The custodian of bank 4 notices no further change of the key state.
        *network.faults.edit_answer.write() = Some(Box::new(|bank, query, answer| {
            if bank == get_bank(4) && matches!(query, Query::GetStatus(_)) {
                *answer = Err(QueryError::NotCertified);
            }
        }));
        advance_time(network, 400 * DAY_MS).await;
        model.commit_step(&network.ledger.get_state(), Step::default());
        let (order_id, _) =
            commit_action(network, OrderAction::Statement(create_scope(&model.account_ids, 0, u64::MAX)));
        let bundle = collect_statement(network, order_id).await.0.bundle;

        let call_custodian = async |step| {
            let (recipient, epoch) = (ShareRecipient::CallingBank, KeyEpoch(0));
            let request = TraceRequest { order_id, recipient, epoch, group_index: 0, step };
            network.call_custodian(1, 4, CustodianRequest::Trace(request)).await
        };
        let order = bundle.verify(model.ledger.get_committees()).unwrap().order;
        let months = septet_evidence::list_traced_months(&order, &bundle.keys.month_keys.schedule);
        for month in months {
            call_custodian(TraceStep::StoreKeys(month, fetch_tracing_shares(network, order_id, month).await)).await;
        }
        assert_eq!(call_custodian(TraceStep::Attest).await, CustodianResponse::Refusal(ShareRefusal::EpochUnavailable));
    });
}

/// Only the proposer's console refuses such a period, and the balances at the order's entry are outside it.
#[test]
fn traces_nothing_for_a_period_that_starts_after_the_order() {
    run_test(async |network| {
        let mut model = start_model(network, 1, 6).await;
        model.commit_step(&network.ledger.get_state(), Step { notes: vec![0], ..Step::default() });
        let start_ms = network.ledger.get_state().checkpoint.time_ms + DAY_MS;
        let scope = create_scope(&model.account_ids, start_ms, start_ms + DAY_MS);
        let (order_id, _) = commit_action(network, OrderAction::Statement(scope));
        let bundle = collect_statement(network, order_id).await.0.bundle;
        let statement = bundle.verify(model.ledger.get_committees()).unwrap().statement;
        assert_eq!((statement.accounts[0].opening_balance, bundle.shares.len()), (None, 0));
    });
}

#[test]
fn releases_no_share_for_a_hold() {
    run_test(async |network| {
        let mut model = start_model(network, 1, 9).await;
        model.commit_step(&network.ledger.get_state(), Step { notes: vec![0], ..Step::default() });
        let rows = vec![septet_fixtures::create_hold_row(model.account_ids[0], 500)];
        let (order_id, _) = commit_action(network, OrderAction::Hold { is_urgent: true, rows });
        let (recipient, step) = (ShareRecipient::CallingBank, TraceStep::GetShares(TraceChunkId::Tracing(Month(0))));
        let request = TraceRequest { order_id, recipient, epoch: KeyEpoch(0), group_index: 0, step };
        let response = network.call_custodian(1, 4, CustodianRequest::Trace(request)).await;
        assert_eq!(response.into_chunk().err(), Some(ShareRefusal::OrderNotCommitted));
    });
}

#[test]
fn shows_a_seizure_on_both_sides_and_opens_balances_at_their_order() {
    run_test(async |network| {
        let mut model = start_model(network, 2, 5).await;
        let [debtor, court] = model.account_ids.clone().try_into().unwrap();
        let commit_step = |model: &mut Model, step| model.commit_step(&network.ledger.get_state(), step);
        commit_step(&mut model, Step { notes: vec![0], ..Step::default() });
        let (account, case_hash) = (debtor, Digest::default());
        let row = HoldRow { account, amount: Amount(500), priority: 0, expiry_ms: None, case_hash };
        let (order_id, _) = commit_action(network, OrderAction::Hold { is_urgent: true, rows: vec![row] });
        let hold_id = HoldId { order_id, row_index: 0 };
        let (order_id, sequence) = commit_action(network, OrderAction::Balances { accounts: [debtor].into() });
        let inquiry = network.ledger.run_query(GetInquiryId(sequence)).unwrap();
        let version = network.ledger.run_query(FindHolds(vec![debtor])).accounts[0].as_ref().unwrap().version;
        // The second order has a stale version, so its row is refused.
        let [(_, sequence), _] = [300, 100].map(|amount| {
            let row = SeizureRow { account, hold_id, version, amount: Amount(amount), case_hash };
            commit_action(network, OrderAction::Seize { recipient: court, inquiry, rows: vec![row] })
        });
        let credit =
            network.ledger.run_query(ListEntries { first_sequence: Sequence(sequence.0 + 2), max_count: 1 })[0].0;
        model.add_transfer(credit, None, 1, 300);
        commit_step(&mut model, Step { account_index: 1, notes: vec![2], ..Step::default() });
        commit_step(&mut model, Step { burn: 200, ..Step::default() });

        let balances =
            network.create_collector(6).collect_balances(&network.context, order_id, &[debtor].into(), drop).await;
        assert_eq!(balances.unwrap().sums, [(debtor, Amount(1_000_000))].into());
        let (order_id, _) =
            commit_action(network, OrderAction::Statement(create_scope(&model.account_ids, 0, u64::MAX)));
        let statement = collect_statement(network, order_id).await.0.statement;
        let list_rows = |account| {
            let rows = &statement.accounts.iter().find(|statement| statement.account == account).unwrap().rows;
            Vec::from_iter(rows.iter().map(|row| (row.kind, row.counterparty, row.amount.0, row.balance)))
        };
        let expected = [
            (Kind::Deposit, None, 1_000_000, Some(1_000_000)),
            (Kind::Seizure, Some(court), 300, Some(999_700)),
            (Kind::Burn, None, 200, Some(999_700)),
        ];
        assert_eq!(
            (list_rows(debtor), list_rows(court)),
            (expected.into(), vec![expected[0], (Kind::SeizureProceeds, None, 300, Some(1_000_300))])
        );
    });
}

#[test]
#[ignore = "a measurement for journal/statements.md"]
fn measure_30_accounts_over_24_months() {
    run_test(async |network| {
        let mut model = start_model(network, 30, 4).await;
        for day in 1..730 {
            advance_time(network, day * DAY_MS).await;
            model.commit_random_steps(30, 100);
        }
        network.stop_custodians([2]).await;
        network.restart_custodian_with(5, |chunk| chunk.shares[0][0] ^= 1).await;
        println!("{} archived segments", network.ledger.archive_history(Duration::from_millis(20), 4 << 20));
        let start = Instant::now();
        let (order_id, _) =
            commit_action(network, OrderAction::Statement(create_scope(&model.account_ids, 0, u64::MAX)));
        let (collected, evidence) = collect_statement(network, order_id).await;
        let (payment_count, row_count) = (model.transfers.len() - 30, collected.statement.count_rows());
        println!(
            "{payment_count} payments, {row_count} rows, {} bytes: {:?}",
            collected.bundle.to_bytes().len(),
            start.elapsed()
        );
        let start = Instant::now();
        assert_eq!(verify_against_model(&model, &collected.bundle).cheating_banks, [BankId::ALL[4]].into());
        println!("verification and comparison: {:?}", start.elapsed());
        assert!(payment_count >= 50_000 && evidence.len() == 1);
    });
}

#[test]
#[ignore = "a measurement for journal/statements.md"]
fn measure_2700_balances_over_24_months() {
    run_test(async |network| {
        let mut model = start_model(network, 2_700, 6).await;
        model.commit_random_steps(2_700, 15_000);
        for month in 1..24 {
            advance_time(network, compute_month_start_ms(Month(month)) + DAY_MS).await;
            model.commit_random_steps(2_700, 500);
        }
        network.stop_custodians([2]).await;
        let (start, accounts) = (Instant::now(), BTreeSet::from_iter(model.account_ids.clone()));
        let (order_id, sequence) = commit_action(network, OrderAction::Balances { accounts: accounts.clone() });
        let balances = network.create_collector(1).collect_balances(&network.context, order_id, &accounts, drop).await;
        println!("{} balances: {:?}", accounts.len(), start.elapsed());
        for (account, sum) in balances.unwrap().sums {
            assert_eq!(
                sum.0 - add_unabsorbed_deposits(&model, account, sequence),
                model.list_last_operations(account, |_| true).iter().map(|last| last.balance).sum::<u64>()
            );
        }
    });
}
