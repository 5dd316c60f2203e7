//! The figures that follow from book entries, and the files that show them.

use proptest::prelude::*;
use septet_books::*;
use septet_crypto::{Amount, BANK_COUNT, BankId, Digest};
use septet_fixtures::{create_genesis, derive_account};
use septet_ledger::{
    Currency, Deposit, NoteCiphertext, PaymentReference, ReturnClaim, Sequence, Withdrawal,
    view::{BookAction, BookEntry},
};

const BANK_1: BankId = BankId::ALL[0];
const BANK_2: BankId = BankId::ALL[1];
const START_MS: u64 = 1_801_353_600_000;

struct TestBooks {
    books: MemoryBooks,
    postings: Vec<Posting>,
    entry_count: u64,
}

impl TestBooks {
    fn new(limits: [u64; BANK_COUNT]) -> Self {
        let mut books = Self { books: MemoryBooks::new(&create_genesis(None)), postings: Vec::new(), entry_count: 0 };
        for (bank, limit) in BankId::ALL.into_iter().zip(limits.map(Amount)) {
            books.post_action(BookAction::Limit { bank, limit });
        }
        books
    }

    fn post_action(&mut self, action: BookAction) {
        let entry = BookEntry { sequence: Sequence(self.entry_count), time_ms: START_MS + self.entry_count, action };
        self.postings.extend(self.books.post_entry(&entry));
        self.entry_count += 1;
    }

    fn post_deposit(&mut self, bank: BankId, amount: u64, returned: Option<PaymentReference>) {
        let deposit_id = returned.map_or(Digest([1; 32]), ReturnClaim::derive_deposit_id);
        let deposit = Deposit { deposit_id, account_id: derive_account(1), amount: Amount(amount) };
        self.post_action(BookAction::Deposit { bank, deposit });
    }

    fn post_withdrawal(&mut self, paying_bank: BankId, amount: u64) -> PaymentReference {
        let reference = PaymentReference::new(Sequence(self.entry_count), &Digest([0xab; 32]));
        let terms =
            Withdrawal { amount: amount.try_into().unwrap(), paying_bank, beneficiary_commitment: Digest::default() };
        self.post_action(BookAction::Withdrawal { reference, terms, sealed_claim: NoteCiphertext([0; _]).into() });
        reference
    }

    fn get_positions(&self) -> Positions {
        (&self.books.totals).into()
    }
}

#[test]
fn closes_a_withdrawal_only_by_its_own_banks_first_note_or_exact_return() {
    let mut books = TestBooks::new([1_000; _]);
    books.post_deposit(BANK_2, 900, None);
    let [paid, returned, unpaid] = [100, 20, 3].map(|amount| books.post_withdrawal(BANK_1, amount));
    let future = Sequence(books.entry_count + 20);
    for (bank, number) in [(BANK_2, unpaid.sequence), (BANK_1, Sequence(0)), (BANK_1, future)] {
        books.post_action(BookAction::PayoutNote { bank, number });
    }
    books.post_deposit(BANK_2, 3, Some(unpaid));
    books.post_deposit(BANK_1, 2, Some(unpaid));
    books.post_deposit(BANK_1, 3, Some(PaymentReference { checksum: [0; 4], ..unpaid }));
    assert_eq!(books.get_positions().banks[0].unpaid, 123);

    books.post_deposit(BANK_1, 20, Some(returned));
    for number in [paid.sequence, paid.sequence, returned.sequence] {
        books.post_action(BookAction::PayoutNote { bank: BANK_1, number });
    }
    books.post_deposit(BANK_1, 100, Some(paid));
    books.post_action(BookAction::Burn { amount: Amount(7) });
    let positions = books.get_positions();
    let expected = BankPosition {
        bank: BANK_1,
        deposited: 125,
        withdrawn: 123,
        net_issuance: 2,
        unpaid: 3,
        unpaid_count: 1,
        limit: Amount(1_000),
        remaining_limit: 998,
        backing: 129,
    };
    assert_eq!((positions.banks[0], positions.supply, positions.burned), (expected, 905, 7));
    let mut totals = Totals::new(&create_genesis(None));
    books.postings.iter().for_each(|posting| totals.add_posting(posting));
    assert_eq!(totals, books.books.totals);
}

#[test]
fn reimburses_the_paying_bank_and_divides_the_rest_by_limits() {
    let mut books = TestBooks::new([2_000, 1_000, 1_000, 0, 0, 0, 0]);
    let opening = books.get_positions();
    books.post_deposit(BANK_1, 1_000, None);
    books.post_withdrawal(BANK_2, 200);
    let transfers = Settlement::compute(&opening, &books.get_positions()).transfers;
    let transfers = Vec::from_iter(transfers.iter().map(|item| (item.payer.get(), item.payee.get(), item.amount)));
    assert_eq!(transfers, [(1, 2, 400), (1, 3, 200)]);
}

fn generate_amount() -> impl Strategy<Value = u64> {
    prop_oneof![Just(0), 0..1_000u64, any::<u64>(), Just(u64::MAX)]
}

proptest! {
    /// Each bank's money is followed through its customers' transfers and the net transfers of every day.
    #[test]
    fn leaves_each_bank_with_its_backing_after_every_day(
        limits in proptest::array::uniform7(generate_amount()),
        days in proptest::collection::vec(proptest::collection::vec((0..7u8, 0..BANK_COUNT, generate_amount()), 0..20), 1..6),
    ) {
        let (mut books, mut holdings) = (TestBooks::new(limits), [0i128; BANK_COUNT]);
        for actions in days {
            let opening = books.get_positions();
            for (kind, index, amount) in actions {
                let (positions, bank) = (books.get_positions(), BankId::ALL[index]);
                let deposit = u128::from(amount).min(positions.banks[index].remaining_limit) as u64;
                let withdrawal = i128::from(amount).min(positions.supply) as u64;
                match kind {
                    0 => books.post_action(BookAction::Limit { bank, limit: Amount(amount) }),
                    1 | 2 if withdrawal > 0 => {
                        books.post_withdrawal(bank, withdrawal);
                        holdings[index] -= i128::from(withdrawal);
                    }
                    _ => {
                        books.post_deposit(bank, deposit, None);
                        holdings[index] += i128::from(deposit);
                    }
                }
            }
            let closing = books.get_positions();
            let Settlement { banks, transfers } = Settlement::compute(&opening, &closing);
            prop_assert!(transfers.len() < BANK_COUNT);
            for NetTransfer { payer, payee, amount } in transfers {
                prop_assert!(banks[payer.to_index()].net_payment > 0 && banks[payee.to_index()].net_payment < 0);
                holdings[payer.to_index()] -= amount.cast_signed();
                holdings[payee.to_index()] += amount.cast_signed();
            }
            prop_assert_eq!(holdings, closing.banks.map(|bank| bank.backing));
            let total_limit: i128 = closing.banks.iter().map(|bank| i128::from(bank.limit.0)).sum();
            for bank in closing.banks.iter().filter(|_| total_limit > 0) {
                let share = closing.supply as f64 * bank.limit.0 as f64 / total_limit as f64;
                prop_assert!(bank.backing >= 0 && (bank.backing as f64 - share).abs() <= 1.0 + share * 1e-12);
                prop_assert!(bank.backing <= bank.limit.0.into() || closing.supply > total_limit);
            }
        }
    }
}

fn create_statement() -> (Statement, Vec<StatementLine>) {
    let (mut books, genesis) = (TestBooks::new([10_000; _]), create_genesis(None));
    let opening = books.books.totals.clone();
    books.post_deposit(BANK_1, 1_000, None);
    let [paid, returned] = [2_500, 5].map(|amount| books.post_withdrawal(BANK_1, amount));
    books.post_action(BookAction::PayoutNote { bank: BANK_1, number: paid.sequence });
    books.post_deposit(BANK_1, 5, Some(returned));
    let lines = books.postings.iter().filter_map(|posting @ &Posting { sequence, time_ms, .. }| {
        let deposit_reference = (sequence.0 == 7).then(|| "=1+1 <b>&\u{ffff}".into());
        Some(StatementLine { sequence, time_ms, movement: posting.get_movement()?, deposit_reference })
    });
    let last_time_ms = Day::from_time_ms(START_MS).get_end_ms() - 1;
    let statement = Statement::new(&genesis, (BANK_1, "A & B"), last_time_ms, &opening, &books.books.totals);
    (statement, lines.collect())
}

#[test]
fn writes_a_statement_as_csv_with_running_figures() {
    let ((statement, lines), mut output) = (create_statement(), Vec::new());
    statement.write_csv(lines.into_iter().map(Ok), &mut output).unwrap();
    let text = String::from_utf8(output).unwrap().replace(&derive_account(1).to_string(), "ACCOUNT");
    let expected = [
        "\u{feff}time,sequence,kind,amount,currency,net_issuance,unpaid,account,reference",
        "2027-01-31T00:00:00.000Z,,opening,,XTS,0.00,0.00,,",
        "2027-01-31T00:00:00.007Z,7,deposit,10.00,XTS,10.00,0.00,ACCOUNT,'=1+1 <b>&\u{ffff}",
        "2027-01-31T00:00:00.008Z,8,withdrawal,25.00,XTS,-15.00,25.00,,P8-ABABABAB",
        "2027-01-31T00:00:00.009Z,9,withdrawal,0.05,XTS,-15.05,25.05,,P9-ABABABAB",
        "2027-01-31T00:00:00.010Z,10,payout,25.00,XTS,-15.05,0.05,,P8-ABABABAB",
        "2027-01-31T00:00:00.011Z,11,return,0.05,XTS,-15.00,0.00,ACCOUNT,P9-ABABABAB",
        "2027-01-31T23:59:59.999Z,,closing,,XTS,-15.00,0.00,,",
    ];
    assert_eq!(Vec::from_iter(text.lines()), expected);
}

#[test]
fn writes_a_statement_as_camt053_only_if_it_balances() {
    let ((statement, lines), mut output) = (create_statement(), Vec::new());
    statement.write_camt053(lines.iter().cloned().map(Ok), &mut output).unwrap();
    let text = String::from_utf8(output).unwrap();
    assert_eq!(text.matches("<Ntry>").count(), 4);
    for expected in [
        "<Nm>A &amp; B</Nm>",
        "</ElctrncSeqNb><CreDtTm>2027-02-01T00:00:00.000Z</CreDtTm>",
        "<EndToEndId>=1+1 &lt;b&gt;&amp;\u{fffd}</EndToEndId>",
        r#"<Cd>CLBD</Cd></CdOrPrtry></Tp><Amt Ccy="XTS">15.00</Amt><CdtDbtInd>CRDT<"#,
        "<TtlCdtNtries><Sum>25.05</Sum></TtlCdtNtries><TtlDbtNtries><Sum>10.05</Sum>",
        r#"<Amt Ccy="XTS">0.05</Amt><CdtDbtInd>DBIT</CdtDbtInd><RvslInd>true<"#,
    ] {
        assert!(text.contains(expected), "{expected} is not in {text}");
    }
    let error = statement.write_camt053(lines.into_iter().skip(1).map(Ok), Vec::new()).unwrap_err();
    assert!(error.to_string().contains("the lines add up to"), "{error}");
    let closing = BankTotals { deposited: 10u128.pow(18), ..statement.closing };
    assert!(Statement { closing, ..statement }.check_camt053().unwrap_err().to_string().contains("18 digits"));
}

#[test]
fn separates_sepa_payments_from_others() {
    let iban = "DE89370400440532013000";
    let payments = [(1, "TESTUS33/1"), (2, iban), (100_000_000_000, iban), (4, "TR330006100519786457841326")];
    let create_instruction = |(amount, beneficiary): (u64, &str)| PayoutInstruction {
        reference: "P8-ABABABAB".parse().unwrap(),
        amount: Amount(amount),
        beneficiary: beneficiary.parse().unwrap(),
    };
    let file = PayoutFile {
        ledger_id: create_genesis(None).get_ledger_id(),
        currency: Currency { code: "EUR".into(), decimals: 2 },
        bank: BANK_1,
        bank_name: "x".repeat(100),
        debtor_account: iban.parse().unwrap(),
        start_ms: 0,
        end_ms: START_MS,
        instructions: payments.map(create_instruction).into(),
    };
    let mut output = Vec::new();
    file.write_pain001(&mut output).unwrap();
    let text = String::from_utf8(output).unwrap();
    let [header, sepa, other] = Vec::from_iter(text.split("<PmtInf>")).try_into().unwrap();
    assert!(header.contains("<NbOfTxs>4<") && !text.contains(&"x".repeat(71)));
    assert!(sepa.contains("<NbOfTxs>1</NbOfTxs><CtrlSum>0.02</CtrlSum><PmtTpInf><SvcLvl><Cd>SEPA<"), "{sepa}");
    assert!(other.contains("<NbOfTxs>3<") && !other.contains("SvcLvl"), "{other}");
}
