//! A mock console with the keys of bank 7 serves invalid orders and statements to the other six.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use commonware_runtime::Supervisor as _;
use septet_config::BankDirectory;
use septet_console::{ErrorCode, model::*, time::get_time_ms};
use septet_crypto::{AccountId, Amount, Digest, OrderId};
use septet_escrow::ResultSecretKey;
use septet_evidence::holds::{BatchContent, ListedRow, RowCase, SignedBatch};
use septet_ledger::{
    Approvable as _, Approved, CaseReference, Genesis, HoldId, Operation, Order, OrderAction, Rejection, Role,
    SeizureRow, TargetLabel,
};
use septet_link::{Client, TokioContext};
use septet_messages::console::*;
use septet_messages::worker::{SubmitError, WorkerPool};
use sha2::{Digest as _, Sha256};

use crate::consoles::*;

/// What the mock serves for one order.
struct Offer {
    proposal: Proposal,
    targets: Vec<TargetLabel>,
    document: Vec<u8>,
}

struct MockConsole {
    directory: BankDirectory,
    offers: BTreeMap<OrderId, Offer>,
    statements: Vec<Statement>,
}

impl MockConsole {
    /// Announces a valid freeze after `change` has been applied to it.
    fn add_offer(&mut self, case_number: &str, change: impl FnOnce(&mut Offer)) -> OrderId {
        let (account_id, document) = (AccountId(1.into()), b"document".to_vec());
        let [legal_basis, document_name] = ["Sample Act", "order.txt"].map(String::from);
        let details = IntakeDetails {
            repeats: None,
            legal_basis,
            served_ms: 0,
            deadline_ms: 0,
            document_name,
            list_report: Default::default(),
        };
        let order = Order {
            ledger_id: self.directory.genesis.get_ledger_id(),
            proposer: self.directory.get_bank(),
            case: CaseReference { court: "Sample Court".into(), case_number: case_number.into() },
            document_hash: Digest(Sha256::digest(&document).into()),
            details_hash: details.compute_hash(),
            approval_deadline_ms: get_time_ms() + 3_600_000,
            action: OrderAction::Freeze { accounts: [account_id].into() },
        };
        let proposal = Proposal { order, details, person: None };
        let mut offer = Offer { proposal, targets: vec![TargetLabel::Account(account_id)], document };
        change(&mut offer);
        let order_id = offer.proposal.order.compute_id();
        self.offers.insert(order_id, offer);
        self.add_approval(order_id, order_id);
        order_id
    }

    fn add_approval(&mut self, order_id: OrderId, signed_id: OrderId) {
        let signature =
            self.directory.secrets.read_approval_key().unwrap().sign(&Order::derive_approval_digest(&signed_id));
        self.statements.push(Statement { order_id, kind: StatementKind::Approval(signature) });
    }

    async fn answer_request(self: Arc<Self>, request: ConsoleRequest) -> ConsoleResponse {
        match request {
            // It serves its own statements as those of every author.
            ConsoleRequest::ReadFeed { cursor: None, .. } => {
                let key = self.directory.read_signing_key(Role::Console).unwrap();
                let ledger_id = self.directory.genesis.get_ledger_id();
                let sign_statement = |statement: &Statement| SignedStatement::sign(&ledger_id, statement.clone(), &key);
                let statements = self.statements.iter().map(sign_statement).collect();
                ConsoleResponse::Feed(Some(FeedPage { statements, cursor: [1; 16] }))
            }
            ConsoleRequest::ReadFeed { cursor: Some(_), .. } => {
                tokio::time::sleep(Duration::from_secs(1)).await;
                ConsoleResponse::NotFound
            }
            ConsoleRequest::GetProposal(order_id) if self.offers.contains_key(&order_id) => {
                let Offer { proposal, targets, .. } = &self.offers[&order_id];
                let signature =
                    self.directory.read_signing_key(Role::Console).unwrap().sign(&proposal.compute_digest());
                ConsoleResponse::Proposal(
                    Box::new(SignedProposal { proposal: proposal.clone(), signature }),
                    targets.clone(),
                )
            }
            ConsoleRequest::GetDocument(order_id) => ConsoleResponse::Document(self.offers[&order_id].document.clone()),
            _ => ConsoleResponse::NotFound,
        }
    }
}

/// Makes `offer` a hold of 6.00 whose document is a signed batch with a hold of 5.00.
fn offer_inflated_batch(offer: &mut Offer, genesis: &Genesis) {
    let (Proposal { order, details, .. }, terms) = (&mut offer.proposal, HoldTerms::Hold { is_urgent: true });
    let content = BatchContent {
        ledger_id: order.ledger_id,
        case: order.case.clone(),
        legal_basis: details.legal_basis.clone(),
        deadline_ms: details.deadline_ms,
        terms,
        list: format!("account;amount\n{};5.00", offer.targets[0]).into(),
    };
    let signed_batch = SignedBatch::sign(content, &ResultSecretKey::from_seed(&[7; 32]));
    offer.document = signed_batch.to_bytes();
    order.document_hash = Digest(Sha256::digest(&offer.document).into());
    let batch = signed_batch.verify(genesis).unwrap();
    let row = ListedRow { amount: Some(Amount(600)), ..batch.list.rows[0].clone() };
    order.action = terms
        .build_action([(&row, batch.derive_case(&row).compute_hash(), 0)].into_iter(), Default::default())
        .unwrap();
}

/// Makes `offer` a seizure from account 1 whose inquiry is not on the ledger.
fn offer_unbound_seizure(offer: &mut Offer, recipient: AccountId) {
    let (order, account) = (&mut offer.proposal.order, AccountId(1.into()));
    let case_hash = RowCase::from_public_case(&order.case.case_number).compute_hash();
    let hold_id = HoldId { order_id: OrderId(Digest::default()), row_index: 0 };
    let rows = vec![SeizureRow { account, hold_id, version: 1, amount: Amount(1), case_hash }];
    order.action = OrderAction::Seize { recipient, inquiry: Default::default(), rows };
}

/// Waits until the console of bank 2 has stored or discarded every announced order.
async fn wait_for_downloads(consoles: &Consoles) {
    let database = septet_console::open_records(consoles.devnet.get_bank(to_bank(2))).unwrap();
    let poll_downloads = async {
        while database.prepare("SELECT 1 FROM pending_downloads").unwrap().exists(()).unwrap() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll_downloads).await.unwrap();
}

/// Stops the proposer's console, so that bank 2 reads the mock's withdrawal of `order_id` as a relayed one of bank 1.
async fn check_forged_relay(consoles: &mut Consoles, order_id: OrderId) {
    consoles.kill_console(1);
    let database = septet_console::open_records(consoles.devnet.get_bank(to_bank(2))).unwrap();
    let sql = "SELECT 1 FROM relay_cursors WHERE relay = 7 AND author = 1";
    crate::common::wait_until("the relayed page", async || database.prepare(sql).unwrap().exists(()).unwrap()).await;
    assert_eq!(consoles.get_maker(2).get_order(order_id).await.unwrap().order.status, OrderStatus::Pending);
    consoles.start_console(1);
    consoles.wait_for_status(1, order_id, OrderStatus::Pending).await;
}

/// Withdraws an order with four approvals. Bank 7 then adds the fifth, and submits the order to its own worker.
async fn check_revocation(consoles: &Consoles, context: TokioContext, order_id: OrderId) {
    consoles.get_checker(1).withdraw_order(order_id, "revoked").await.unwrap();
    assert!(consoles.get_checker(1).get_order_review(order_id).await.unwrap().revocation_sequence.is_some());

    let directory = consoles.devnet.get_bank(to_bank(7));
    let console_key = directory.read_signing_key(Role::Console).unwrap();
    let [proposer, faulty_bank] = [1, 7].map(|bank| directory.get_committee().get_bank(to_bank(bank)));
    let address = directory.config.get_addresses(proposer.bank).console;
    let client =
        Client::<ConsoleProtocol>::new(context.child("console"), console_key.clone(), address, proposer.console_key);
    let response = client.call(ConsoleRequest::GetProposal(order_id), TIMEOUT).await.unwrap();
    let ConsoleResponse::Proposal(signed_proposal, _) = response else { panic!("{response:?}") };
    let content = signed_proposal.proposal.order;
    let sign_order =
        |bank| (bank, content.sign_approval(&consoles.devnet.get_bank(bank).secrets.read_approval_key().unwrap()));
    let approvals = [1, 2, 3, 4, 7].map(to_bank).map(sign_order).into_iter().collect();

    let addresses = &directory.config.get_addresses(faulty_bank.bank).workers;
    let workers = WorkerPool::new(context, console_key, addresses, faulty_bank.worker_key);
    let result = workers.submit_operation(Operation::Order(Approved { content, approvals }), TIMEOUT).await;
    assert_eq!(result, Err(SubmitError::Rejected(Rejection::RevokedOrder)));
}

#[test]
fn ignores_invalid_orders_and_statements() {
    let runtime_directory = tempfile::tempdir().unwrap();
    let run_test = async |context: TokioContext| {
        let mut consoles = Consoles::start().await;
        consoles.kill_console(7);
        let honest_id = consoles.propose_order(&create_freeze(9), &[1, 2, 3, 4]).await;
        let directory = consoles.devnet.get_bank(to_bank(7));
        let mut mock = MockConsole { directory: directory.clone(), offers: BTreeMap::new(), statements: Vec::new() };

        mock.add_offer("other document", |offer| {
            // The hash is unique, because a console does not download a document that it has from another order.
            offer.document = b"unique document".to_vec();
            offer.proposal.order.document_hash = Digest(Sha256::digest(&offer.document).into());
            offer.document.push(0);
        });
        mock.add_offer("other proposer", |offer| offer.proposal.order.proposer = to_bank(1));
        mock.add_offer("other ledger", |offer| offer.proposal.order.ledger_id.0 = Digest([1; 32]));
        mock.add_offer("control character \u{1b}", |_| {});
        mock.add_offer("excessive deadline", |Offer { proposal, .. }| {
            proposal.details.deadline_ms = u64::MAX;
            proposal.order.details_hash = proposal.details.compute_hash();
        });
        mock.add_offer("other legal basis", |offer| offer.proposal.details.legal_basis.push('2'));
        mock.add_offer("other excluded rows", |offer| offer.proposal.details.list_report.excluded_row_count = 1);
        mock.add_offer("other ambiguities", |offer| {
            offer.proposal.details.list_report.ambiguities.push("row 1".into())
        });
        let replaced_id = mock.add_offer("other content", |_| {});
        mock.offers.get_mut(&replaced_id).unwrap().proposal.order.approval_deadline_ms -= 1;
        let mislabeled_id =
            mock.add_offer("other targets", |offer| offer.targets = vec![TargetLabel::Account(AccountId(2.into()))]);
        let endless_id = mock.add_offer("endless period", |offer| offer.proposal.order.approval_deadline_ms = u64::MAX);
        let inflated_id = mock.add_offer("inflated batch", |offer| offer_inflated_batch(offer, &directory.genesis));
        let unbound_id = mock.add_offer("unknown inquiry", |offer| offer_unbound_seizure(offer, AccountId(2.into())));
        let to_debtor_id = mock.add_offer("to debtor", |offer| offer_unbound_seizure(offer, AccountId(1.into())));
        let valid_id = mock.add_offer("valid", |_| {});
        mock.add_approval(honest_id, valid_id);
        mock.statements
            .push(Statement { order_id: honest_id, kind: StatementKind::Withdrawal("not the proposer".into()) });

        let (mock, key) = (Arc::new(mock), directory.read_signing_key(Role::Console)?);
        let callers = directory.genesis.founding_banks.iter().map(|bank| bank.console_key);
        let handler = move |_, request| mock.clone().answer_request(request);
        let pool_context = context.child("pool");
        septet_link::serve::<ConsoleProtocol, _>(context, directory.config.console.listen, key, callers, handler)
            .await?;

        consoles.approve_order(valid_id, &[2]).await;
        wait_for_downloads(&consoles).await;
        let page = consoles.get_maker(2).list_orders(&OrderFilter::default(), &PageQuery::default()).await?;
        let mut case_numbers: Vec<_> = page.items.iter().map(|order| &order.case_number).collect();
        case_numbers.sort();
        assert_eq!(
            case_numbers,
            ["F-9", "endless period", "inflated batch", "other targets", "to debtor", "unknown inquiry", "valid"]
        );
        assert_eq!(
            get_error_code(consoles.get_maker(2).approve_order(endless_id).await),
            Some(ErrorCode::InvalidInput)
        );
        assert_eq!(
            get_error_code(consoles.get_maker(2).approve_order(mislabeled_id).await),
            Some(ErrorCode::InvalidTargets)
        );
        let error = consoles.get_maker(2).approve_order(inflated_id).await.unwrap_err();
        assert_eq!(error.message, "the order differs from row 2 of the signed batch");
        let error = consoles.get_maker(2).approve_order(unbound_id).await.unwrap_err();
        assert_eq!(error.message, "the ledger lacks the balance inquiry that the seizure names as entry 0");
        let error = consoles.get_maker(2).approve_order(to_debtor_id).await.unwrap_err();
        assert_eq!(error.message, "the court's account is the debtor's own account");
        let detail = consoles.wait_until(2, honest_id, |detail| detail.order.approval_count >= 4).await;
        assert_eq!((detail.order.status, detail.banks[6].decision), (OrderStatus::Pending, None));
        check_forged_relay(&mut consoles, honest_id).await;
        check_revocation(&consoles, pool_context, honest_id).await;
        Ok(())
    };
    septet_link::run_process(runtime_directory.path(), 2, run_test).unwrap();
}
