//! A seeded mix of work, backups, crashes, restores and key replacements, compared with what officers were told.

use std::collections::BTreeSet;

use rand::{
    SeedableRng as _,
    rngs::StdRng,
    seq::{IndexedRandom as _, SliceRandom as _},
};
use septet_bench::simulator::TEST_PARAMETERS;
use septet_ledger::WithdrawalClaim;

use super::{keys::replace_result_key, *};
use crate::{deposits::get_deposited_amount, payouts::create_claims};

#[derive(Clone, Copy, Debug)]
enum Step {
    Register,
    Deposit,
    Request,
    Approve,
    PayOut,
    DisableOfficer,
    BackUp,
    Crash,
    Restore,
    ReplaceKey,
}

const OFFICER_COUNT: usize = 3;
const STEP_COUNTS: [(Step, usize); 10] = [
    (Step::Register, 8),
    (Step::Deposit, 8),
    (Step::Request, 8),
    (Step::Approve, 5),
    (Step::PayOut, 8),
    (Step::DisableOfficer, OFFICER_COUNT),
    (Step::BackUp, 8),
    (Step::Crash, 3),
    (Step::Restore, 7),
    (Step::ReplaceKey, 1),
];

/// What the console has confirmed.
#[derive(Default)]
struct Model {
    customer_names: BTreeSet<String>,
    deposits: Vec<(String, u64)>,
    request_numbers: BTreeSet<u64>,
    paid_references: BTreeSet<String>,
    disabled_count: usize,
    /// The backups that the current result key opens.
    backups: Vec<String>,
}

struct Scenario {
    consoles: Consoles,
    rng: StdRng,
    account_id: AccountId,
    claims: [WithdrawalClaim; 3],
    model: Model,
}

impl Scenario {
    async fn approve_request(&mut self) {
        let checker = self.consoles.get_checker(1);
        let requests = checker.list_transfer_requests(&PageQuery::default()).await.unwrap().items;
        if let Some(request) = requests.choose(&mut self.rng) {
            let transfer = checker.approve_transfer(request.request_number).await.unwrap().transfer;
            self.model.deposits.push((transfer.reference, transfer.amount.0));
        }
    }

    async fn run_step(&mut self, step: Step, number: u64) {
        let Self { consoles, rng, account_id, claims, model } = self;
        let name = format!("step-{number}");
        match step {
            Step::Register => {
                consoles.register_customer(number).await;
                model.customer_names.insert(format!("Customer {number}"));
            }
            Step::Deposit => {
                assert_eq!(make_deposit(consoles, 1, (&name, *account_id, 1)).await, Ok(false));
                model.deposits.push((name, 1));
            }
            Step::Request => assert!(model.request_numbers.insert(request_deposit(consoles, &name, *account_id).await)),
            Step::Approve => self.approve_request().await,
            Step::PayOut => {
                let claim = claims.choose(rng).unwrap();
                let is_first = model.paid_references.insert(claim.reference.to_string());
                let code = get_error_code(consoles.get_maker(1).pay_out_withdrawal(claim).await);
                assert_eq!(code, (!is_first).then_some(ErrorCode::AlreadyPaidOut));
            }
            Step::DisableOfficer => {
                let administrator = consoles.get_client(1, OfficerRole::Administrator);
                administrator.disable_officer(&format!("officer-{}", model.disabled_count)).await.unwrap();
                model.disabled_count += 1;
            }
            Step::BackUp => {
                create_backup(consoles, &name);
                model.backups.push(name);
            }
            Step::Crash => consoles.restart_console(1).await,
            Step::Restore => {
                if number.is_multiple_of(2) {
                    erase_console(consoles);
                }
                restore_backup(consoles, model.backups.choose(rng).unwrap()).await;
            }
            Step::ReplaceKey => {
                install_backup(consoles, model.backups.choose(rng).unwrap());
                replace_result_key(consoles).await;
                create_backup(consoles, &name);
                model.backups = vec![name];
            }
        }
    }

    async fn check_model(&self, initial_amount: u64) {
        let Self { consoles, account_id, model, .. } = self;
        assert_eq!(list_customer_names(consoles).await, Vec::from_iter(model.customer_names.clone()));
        let requests = consoles.get_maker(1).list_transfer_requests(&PageQuery::default()).await.unwrap().items;
        for (reference, amount) in &model.deposits {
            assert!(requests.iter().all(|request| request.transfer.reference != *reference), "{reference}");
            assert_eq!(make_deposit(consoles, 1, (reference, *account_id, *amount)).await, Ok(true), "{reference}");
        }
        let expected_amount = initial_amount + model.deposits.iter().map(|(_, amount)| amount).sum::<u64>();
        assert_eq!(get_deposited_amount(consoles, *account_id).await, expected_amount);
        let officers = consoles.get_client(1, OfficerRole::Auditor).list_officers().await.unwrap();
        for index in 0..OFFICER_COUNT {
            let officer = officers.iter().find(|officer| officer.username == format!("officer-{index}")).unwrap();
            assert_eq!(officer.status == OfficerStatus::Disabled, index < model.disabled_count, "{officer:?}");
        }
    }
}

/// `SEPTET_TEST_SEED` selects another order of the steps.
#[tokio::test(flavor = "multi_thread")]
async fn keeps_confirmed_work_through_random_restores() {
    let consoles = Consoles::start_with_options(|options| options.parameters = Some(&TEST_PARAMETERS)).await;
    let claims = create_claims(&consoles, ["0.01", "0.02", "0.03"]).await;
    let account_id = consoles.register_customer(2).await;
    let initial_amount = get_deposited_amount(&consoles, account_id).await;
    for index in 0..OFFICER_COUNT {
        provision_officer(&consoles.devnet.banks[0], "", &format!("officer-{index}"), OfficerRole::Maker).unwrap();
    }
    let model = Model { customer_names: ["Customer 1", "Customer 2"].map(String::from).into(), ..Model::default() };
    let mut rng = StdRng::seed_from_u64(std::env::var("SEPTET_TEST_SEED").map_or(1, |seed| seed.parse().unwrap()));
    let mut steps: Vec<_> = STEP_COUNTS.into_iter().flat_map(|(step, count)| vec![step; count]).collect();
    steps.shuffle(&mut rng);
    let mut scenario = Scenario { consoles, rng, account_id, claims, model };
    for (step, number) in [Step::BackUp].into_iter().chain(steps).zip(3..) {
        println!("step {number}: {step:?}");
        scenario.run_step(step, number).await;
        scenario.check_model(initial_amount).await;
    }
}
