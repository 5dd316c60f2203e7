//! Seeded orders with repetitions, queues, key replacements and two absent consoles, compared with executing each
//! instruction once, in the order of approval.

use std::collections::{BTreeMap, BTreeSet};

use rand::{
    RngExt as _, SeedableRng as _,
    rngs::StdRng,
    seq::{IndexedRandom as _, IteratorRandom as _, SliceRandom as _},
};
use septet_console::model::*;
use septet_crypto::{AccountId, Amount, OrderId};
use septet_ledger::{HoldId, OrderKind};

use crate::{
    common::{retry_until_ok, wait_until},
    consoles::*,
    holds::{create_request, list_holds},
    order_decisions::commit_resolution,
};

#[derive(Clone, Copy, Debug)]
enum Step {
    Freeze,
    Unfreeze,
    Hold,
    Lift,
    Seize,
    Disclose(OrderKind),
    EnterAgain,
    ExecuteAgain,
    ReplaceKey,
    ToggleConsoles,
}

const STEP_COUNTS: [(Step, usize); 12] = [
    (Step::Freeze, 3),
    (Step::Unfreeze, 3),
    (Step::Hold, 7),
    (Step::Lift, 4),
    (Step::Seize, 2),
    (Step::Disclose(OrderKind::Identify), 1),
    (Step::Disclose(OrderKind::Statement), 1),
    (Step::Disclose(OrderKind::FindPerson), 1),
    (Step::EnterAgain, 4),
    (Step::ExecuteAgain, 1),
    (Step::ReplaceKey, 2),
    (Step::ToggleConsoles, 2),
];
/// It exceeds all holds together, so each hold catches its whole amount.
const BALANCE: u64 = 400;
const HOLD_AMOUNT: u64 = 20;
/// It gives a hold interval of 4 s.
const FREEZE_INTERVAL_MS: u64 = 20;

struct Instruction {
    request: OrderRequest,
    order_id: OrderId,
    account: AccountId,
}

struct Scenario {
    consoles: Consoles,
    rng: StdRng,
    debtors: [AccountId; 2],
    court_account: AccountId,
    running_console_count: u8,
    /// In the order of approval.
    instructions: Vec<Instruction>,
    freezes: BTreeMap<OrderId, AccountId>,
    holds: BTreeMap<HoldId, (AccountId, u64)>,
}

fn format_amount(minor_units: u64) -> String {
    format!("0.{minor_units:02}")
}

impl Scenario {
    fn draw_banks(&mut self) -> Vec<u8> {
        let mut banks = Vec::from_iter(1..=self.running_console_count);
        banks.shuffle(&mut self.rng);
        banks
    }

    /// Gives `request` five approvals, and does not wait for the ledger.
    async fn approve_request(&mut self, request: OrderRequest, account: AccountId) -> OrderId {
        let (banks, consoles) = (self.draw_banks(), &self.consoles);
        let order_id =
            retry_until_ok(async || consoles.get_maker(banks[0]).propose_order(&request).await).await.order_id;
        let approve_at_bank = async |&bank: &u8| {
            for client in [consoles.get_maker(bank), consoles.get_checker(bank)] {
                retry_until_ok(async || client.approve_order(order_id).await).await;
            }
        };
        futures::future::join_all(banks[..5].iter().map(approve_at_bank)).await;
        self.instructions.push(Instruction { request, order_id, account });
        order_id
    }

    async fn wait_for_commit(&self, bank: u8, order_id: OrderId) -> OrderRecord {
        let has_ended = |detail: &OrderDetail| detail.order.sequence.is_some() || detail.order.status.is_void();
        let order = self.consoles.wait_until(bank, order_id, has_ended).await.order;
        assert!(order.sequence.is_some() && order.refused_row_count == 0, "{order:?}");
        order
    }

    async fn wait_for_orders(&self, is_awaited: impl Fn(&Instruction) -> bool) {
        for instruction in self.instructions.iter().filter(|instruction| is_awaited(instruction)) {
            self.wait_for_commit(1, instruction.order_id).await;
        }
    }

    async fn approve_hold(&mut self, request: OrderRequest, account: AccountId) {
        // The ledger refuses the row of a seizure whose account has changed.
        self.wait_for_orders(|earlier| earlier.request.kind == OrderKind::Seize).await;
        let order_id = self.approve_request(request, account).await;
        self.holds.insert(HoldId { order_id, row_index: 0 }, (account, HOLD_AMOUNT));
    }

    /// Lifts or seizes all or part of a random hold.
    async fn reduce_hold(&mut self, kind: OrderKind, case_number: &str) -> Option<()> {
        let (&hold_id, &(account, remaining)) = self.holds.iter().choose(&mut self.rng)?;
        self.wait_for_commit(1, hold_id.order_id).await;
        if kind == OrderKind::Seize {
            self.wait_for_orders(|earlier| earlier.account == account).await;
            let inquiry = OrderRequest::new_sample(OrderKind::Balances, case_number, [account]);
            self.approve_request(inquiry, account).await;
        }
        let amount = self.rng.random_range(1..=2 * remaining).min(remaining);
        let text = if amount == remaining { "all".into() } else { format_amount(amount) };
        let court_account = (kind == OrderKind::Seize).then_some(self.court_account);
        let request = OrderRequest { court_account, ..create_request(kind, case_number, &[(account, hold_id, &text)]) };
        self.approve_request(request, account).await;
        self.holds.insert(hold_id, (account, remaining - amount));
        self.holds.retain(|_, (_, remaining)| *remaining > 0);
        Some(())
    }

    /// Enters every instruction that is not a balance order again, each at a random bank.
    async fn enter_again(&mut self) {
        for index in 0..self.instructions.len() {
            let (bank, Instruction { request, order_id, .. }) = (self.draw_banks()[0], &self.instructions[index]);
            if request.kind != OrderKind::Balances {
                self.consoles.wait_until(bank, *order_id, |detail| detail.order.document_name.is_some()).await;
                let order = retry_until_ok(async || self.consoles.get_maker(bank).propose_order(request).await).await;
                assert_eq!(order.order_id, *order_id, "bank {bank} has entered a second {}", request.kind);
            }
        }
    }

    /// A replacement voids the approvals of an order that the ledger has not accepted, so it waits until there is none.
    async fn replace_key(&mut self) {
        let records = septet_console::open_records(&self.consoles.devnet.banks[0]).unwrap();
        let sql = "SELECT count(*) FROM orders WHERE is_queued OR sequence NOTNULL";
        let count_accepted = || records.query_one(sql, (), |row| row.get::<_, usize>(0)).unwrap();
        wait_until("the ledger accepts every order", async || count_accepted() == self.instructions.len()).await;
        let bank = self.rng.random_range(1..=5);
        commit_resolution(&self.consoles, &format!("bank-{bank}"), "approval-key");
    }

    /// Returns `None` if no order suits the step.
    async fn run_step(&mut self, step: Step, case_number: &str) -> Option<()> {
        let account = *self.debtors.choose(&mut self.rng)?;
        match step {
            Step::Freeze => {
                let request = OrderRequest::new_sample(OrderKind::Freeze, case_number, [account]);
                let order_id = self.approve_request(request, account).await;
                self.freezes.insert(order_id, account);
            }
            Step::Unfreeze => {
                let (freeze_id, account) = self.freezes.pop_first()?;
                let request = OrderRequest::new_sample(OrderKind::Unfreeze, case_number, [freeze_id]);
                self.approve_request(request, account).await;
            }
            Step::Hold => {
                let list = ["account;amount".into(), format!("{account};{}", format_amount(HOLD_AMOUNT))];
                let request = OrderRequest::new_sample(OrderKind::Hold, case_number, list);
                let is_urgent = self.rng.random_bool(0.2);
                self.approve_hold(OrderRequest { is_urgent, ..request }, account).await;
            }
            Step::Lift => self.reduce_hold(OrderKind::LiftHold, case_number).await?,
            Step::Seize => self.reduce_hold(OrderKind::Seize, case_number).await?,
            Step::Disclose(kind) => {
                let person = Person { identity_number: "ID-77".into(), ..Person::default() };
                let person = (kind == OrderKind::FindPerson).then_some(person);
                let request = OrderRequest::new_sample(kind, case_number, person.is_none().then_some(account));
                self.approve_request(OrderRequest { person, ..request }, account).await;
            }
            Step::EnterAgain => self.enter_again().await,
            Step::ExecuteAgain => {
                let earlier = self.instructions.iter().rfind(|earlier| earlier.request.kind == OrderKind::Hold)?;
                let request = OrderRequest { repeats: Some(earlier.order_id), ..earlier.request.clone() };
                self.approve_hold(request, earlier.account).await;
            }
            Step::ReplaceKey => self.replace_key().await,
            Step::ToggleConsoles if self.running_console_count == 7 => {
                // A console can have the only copy of its approval.
                self.wait_for_orders(|_| true).await;
                (6..=7).for_each(|bank| self.consoles.kill_console(bank));
                self.running_console_count = 5;
            }
            Step::ToggleConsoles => {
                (6..=7).for_each(|bank| self.consoles.start_console(bank));
                self.consoles.cluster.wait_until_ready(TIMEOUT).await.unwrap();
                self.running_console_count = 7;
            }
        }
        Some(())
    }

    async fn check_model(&self) {
        for bank in 1..=7 {
            let mut last_restrictions = BTreeMap::new();
            for Instruction { request, order_id, account } in &self.instructions {
                let sequence = self.wait_for_commit(bank, *order_id).await.sequence;
                let last_restriction = last_restrictions.entry(account).or_default();
                match request.kind {
                    OrderKind::Freeze | OrderKind::Hold | OrderKind::Seize => {
                        *last_restriction = sequence.max(*last_restriction)
                    }
                    OrderKind::Unfreeze | OrderKind::LiftHold => assert!(*last_restriction < sequence, "{order_id}"),
                    _ => {}
                }
            }
            let list_ids = async |view| {
                let filter = OrderFilter { view, ..OrderFilter::default() };
                let page = self.consoles.get_maker(bank).list_orders(&filter, &PageQuery::default()).await.unwrap();
                BTreeSet::from_iter(page.items.iter().map(|order| order.order_id))
            };
            assert_eq!(list_ids(OrderView::All).await, self.instructions.iter().map(|item| item.order_id).collect());
            assert_eq!(list_ids(OrderView::ActiveFreezes).await, self.freezes.keys().copied().collect());
        }
        let mut holds = BTreeMap::new();
        for account in self.debtors {
            let states = list_holds(&self.consoles, OfficerRole::Auditor, account).await;
            holds.extend(states.iter().map(|hold| (hold.hold_id, (account, hold.remaining_amount.0))));
        }
        assert_eq!(holds, self.holds);
    }
}

/// `SEPTET_TEST_SEED` selects other steps.
#[tokio::test(flavor = "multi_thread")]
async fn executes_random_instructions_once_in_the_order_of_approval() {
    let consoles = Consoles::start_with_options(|options| {
        options.edit_genesis = Box::new(|genesis| genesis.freeze_interval_ms = FREEZE_INTERVAL_MS);
    })
    .await;
    let debtors = [consoles.register_customer(1).await, consoles.register_customer(2).await];
    for (account_id, reference) in debtors.into_iter().zip(["D-1", "D-2"]) {
        let deposit = DepositRequest { reference: reference.into(), account_id, amount: Amount(BALANCE) };
        consoles.get_maker(1).make_deposit(&deposit).await.unwrap();
    }
    let mut rng = StdRng::seed_from_u64(std::env::var("SEPTET_TEST_SEED").map_or(1, |seed| seed.parse().unwrap()));
    let mut steps: Vec<_> = STEP_COUNTS.into_iter().flat_map(|(step, count)| vec![step; count]).collect();
    steps.shuffle(&mut rng);
    let mut scenario = Scenario {
        court_account: consoles.register_customer(3).await,
        consoles,
        rng,
        debtors,
        running_console_count: 7,
        instructions: Vec::new(),
        freezes: BTreeMap::new(),
        holds: BTreeMap::new(),
    };
    for (index, step) in [Step::Freeze, Step::Hold].into_iter().chain(steps).chain([Step::EnterAgain]).enumerate() {
        println!("step {index}: {step:?}");
        scenario.run_step(step, &format!("C-{index}")).await;
    }
    scenario.check_model().await;
}
