use std::time::Instant;

use rand::{RngExt as _, SeedableRng as _, rngs::StdRng};
use septet_books::{BookReport, Day, MemoryBooks, Statement};
use septet_crypto::{Amount, Digest, hash_value};
use septet_fixtures::{create_genesis, derive_account, derive_result_key};
use septet_ledger::{Deposit, PaymentReference, ReturnClaim, Withdrawal, execution::Executor};

use super::*;
use crate::time::DAY_MS;

const BANK: BankId = BankId::ALL[0];

struct TestJournal {
    genesis: Genesis,
    database: Database,
    /// Its checkpoint is beyond every page, so no page is compared with execution.
    empty_page: BookPage,
    _directory: tempfile::TempDir,
}

impl TestJournal {
    fn new() -> Self {
        let (genesis, directory) = (create_genesis(None), tempfile::tempdir().unwrap());
        let state = Executor::new(genesis.clone(), Default::default()).get_state().clone();
        let checkpoint = septet_ledger::Checkpoint { entry_count: u64::MAX, ..state.checkpoint };
        let empty_page = BookPage {
            entries: Vec::new(),
            next_sequence: Sequence(0),
            checkpoint,
            issuance: state.issuance,
            hold_totals: Default::default(),
        };
        Self { genesis, database: Database::create_test_records(directory.path()), empty_page, _directory: directory }
    }

    fn run<T>(&self, work: impl FnOnce(Journal<'_>) -> Result<T>) -> Result<T> {
        self.database.write(|connection| work(Journal { connection, genesis: &self.genesis, bank: BANK }))
    }

    fn add_entries(&self, entries: &[BookEntry]) {
        let next_sequence = Sequence(entries[entries.len() - 1].sequence.0 + 1);
        let page = BookPage { entries: entries.into(), next_sequence, ..self.empty_page.clone() };
        // The first key is the one that the bank is replacing.
        let result_keys = [ResultSecretKey::from_seed(&[7; 32]), derive_result_key(BANK)];
        self.run(|journal| journal.add_page(&page, &result_keys)).unwrap();
    }

    /// Compares the totals at every time, and the lines of every short period, with books in memory.
    fn assert_equals(&self, entries: &[BookEntry]) {
        let mut books = MemoryBooks::new(&self.genesis);
        let postings = Vec::from_iter(entries.iter().filter_map(|entry| books.post_entry(entry)));
        assert_eq!(self.run(|journal| journal.read_state()).unwrap().1, books.totals);
        for end_ms in 0..entries[entries.len() - 1].time_ms + 2 {
            let mut expected = Totals::new(&self.genesis);
            postings.iter().filter(|posting| posting.time_ms < end_ms).for_each(|item| expected.add_posting(item));
            assert_eq!(self.run(|journal| journal.read_totals_before(end_ms)).unwrap(), expected, "{end_ms}");
            let times_ms = end_ms..=end_ms + 2;
            let is_listed = |posting: &&Posting| {
                times_ms.contains(&posting.time_ms) && posting.get_movement().is_some_and(|item| item.bank == BANK)
            };
            let lines = list_statement_lines(&self.database, BANK, times_ms.clone()).unwrap();
            assert_eq!(
                Vec::from_iter(lines.map(|line| line.unwrap().sequence)),
                Vec::from_iter(postings.iter().filter(is_listed).map(|posting| posting.sequence))
            );
        }
    }
}

/// Returns an entry of one of the first `bank_count` banks. A note or a return names one of the last entries.
fn generate_entry(rng: &mut StdRng, sequence: u64, time_ms: u64, bank_count: usize, kind_count: u8) -> BookEntry {
    let (bank, account_id) = (BankId::ALL[rng.random_range(0..bank_count)], derive_account(1));
    let to_reference = |sequence| PaymentReference::new(Sequence(sequence), &Digest([1; 32]));
    let (earlier, amount) = (to_reference(sequence.saturating_sub(rng.random_range(1..12))), Amount(1_250));
    let create_deposit = |deposit_id| BookAction::Deposit { bank, deposit: Deposit { deposit_id, account_id, amount } };
    let action = match rng.random_range(0..kind_count) {
        0 => create_deposit(hash_value("test", &sequence)),
        1 => {
            let (amount, beneficiary_commitment) = (amount.0.try_into().unwrap(), Digest::default());
            let terms = Withdrawal { amount, paying_bank: bank, beneficiary_commitment };
            let sealed_claim = septet_ledger::NoteCiphertext([9; _]).into();
            BookAction::Withdrawal { reference: to_reference(sequence), terms, sealed_claim }
        }
        2 | 3 => BookAction::PayoutNote { bank, number: earlier.sequence },
        4 => create_deposit(ReturnClaim::derive_deposit_id(earlier)),
        _ => create_deposit(ReturnClaim::derive_deposit_id(to_reference(u64::MAX))),
    };
    BookEntry { sequence: Sequence(sequence), time_ms, action }
}

#[test]
fn equals_books_in_memory_at_every_time_and_after_lost_blocks() {
    for seed in 0..4 {
        let (mut rng, journal, mut entries) = (StdRng::seed_from_u64(seed), TestJournal::new(), Vec::new());
        for _ in 0..3 {
            // Seven entries share a time, so a block often spans pages.
            let sequences = entries.len() as u64..entries.len() as u64 + 70;
            entries.extend(sequences.map(|sequence| generate_entry(&mut rng, sequence, 1 + sequence / 7, 2, 6)));
            let next_sequence = journal.run(|journal| journal.read_state()).unwrap().0;
            entries[next_sequence as usize..]
                .chunks(rng.random_range(1..12))
                .for_each(|page| journal.add_entries(page));
            journal.assert_equals(&entries);
            entries.truncate(rng.random_range(0..=entries.len()));
            journal.run(|journal| discard_book_entries(journal.connection, entries.len() as u64)).unwrap();
        }
    }
}

#[test]
fn stores_no_page_that_contradicts_execution() {
    let journal = TestJournal::new();
    let entries = vec![generate_entry(&mut StdRng::seed_from_u64(0), 0, 1, 1, 1)];
    let mut page = BookPage { entries, next_sequence: Sequence(1), ..journal.empty_page.clone() };
    page.checkpoint.entry_count = 1;
    assert!(journal.run(|journal| journal.add_page(&page, &[derive_result_key(BANK)])).is_err());
    page.issuance[0].deposited = 1_250;
    journal.run(|journal| journal.add_page(&page, &[derive_result_key(BANK)])).unwrap();
    assert_eq!(journal.run(|journal| journal.read_state()).unwrap().1.get_supply(), 1_250);
}

/// Every movement is this bank's, and each page has what one poll of the ledger finds.
///
/// Storing a day takes far longer than its reports, because each withdrawal's claim needs a key exchange.
#[test]
#[ignore = "a benchmark"]
fn measure_day_of_a_million_movements() {
    const MOVEMENT_COUNT: u64 = 1_000_000;
    let (mut rng, journal) = (StdRng::seed_from_u64(0), TestJournal::new());
    let result_keys = [derive_result_key(BANK)];
    for day in [0, 1].map(|number| Day::from_time_ms(number * DAY_MS)) {
        let first_sequence = day.get_number() * MOVEMENT_COUNT;
        let entries = Vec::from_iter((0..MOVEMENT_COUNT).map(|index| {
            generate_entry(&mut rng, first_sequence + index, day.get_start_ms() + index * DAY_MS / MOVEMENT_COUNT, 1, 2)
        }));
        println!("{day}: storing {MOVEMENT_COUNT} movements");
        let start = Instant::now();
        for entries in entries.chunks(12 * 1_000) {
            let add_pages = |books: Journal<'_>| {
                insert_deposits(books, entries)?;
                entries.chunks(12).try_for_each(|entries| {
                    let next_sequence = Sequence(entries[entries.len() - 1].sequence.0 + 1);
                    let page = BookPage { entries: entries.into(), next_sequence, ..journal.empty_page.clone() };
                    books.add_page(&page, &result_keys)
                })
            };
            journal.run(add_pages).unwrap();
        }
        println!("{day}: stored the deposits and the postings in {:.1?}", start.elapsed());
        for format in ["csv", "camt053"] {
            let (start, mut output) = (Instant::now(), Vec::new());
            let [opening, closing] = [day.get_start_ms(), day.get_end_ms()]
                .map(|end_ms| journal.run(|journal| journal.read_totals_before(end_ms)).unwrap());
            let report = BookReport::new(day.get_end_ms() - 1, &opening, &closing);
            let (positions_time, genesis) = (start.elapsed(), &journal.genesis);
            let statement = Statement::new(genesis, (BANK, "Bank"), report.time_ms, &opening, &closing);
            let lines = list_statement_lines(&journal.database, BANK, day.get_start_ms()..=report.time_ms).unwrap();
            match format {
                "csv" => statement.write_csv(lines, &mut output).unwrap(),
                _ => statement.write_camt053(lines, &mut output).unwrap(),
            }
            let total_time = start.elapsed();
            assert!(output.iter().filter(|&&byte| byte == b'\n').count() as u64 > MOVEMENT_COUNT);
            println!(
                "{day}: positions in {positions_time:.1?}, with {} MB of {format} in {total_time:.1?}",
                output.len() / 1_000_000
            );
        }
    }
}

/// Gives each deposit among `entries` a reference.
fn insert_deposits(journal: Journal<'_>, entries: &[BookEntry]) -> Result<()> {
    for entry in entries {
        let BookAction::Deposit { deposit, .. } = &entry.action else { continue };
        let id = BankAction::Deposit(deposit.clone()).compute_id(&journal.genesis.get_ledger_id(), BANK).to_string();
        journal.connection.prepare_cached("INSERT INTO operations (operation_id) VALUES (?)")?.execute([&id])?;
        let sql = "INSERT INTO deposits (reference, account_id, amount, maker, created_ms, operation_id)
                   VALUES (?, '', '', '', 0, ?)";
        journal.connection.prepare_cached(sql)?.execute((format!("TRANSFER-{:012}", entry.sequence.0), id))?;
    }
    Ok(())
}
