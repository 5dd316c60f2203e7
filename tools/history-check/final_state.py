"""Settles all open work after the load, and records the state of every wallet and bank."""

from __future__ import annotations

import multiprocessing
import random
import shutil
import time
from concurrent.futures import ProcessPoolExecutor

import ledger_format
from clients import Clients
from ledger_format import BANKS, Json
from recorder import Connection, names_former_operator
from shard_faults import list_sharded_banks, wait_for_shards
from wallet import Wallet

READER_PROCESS_COUNT = 8


def read_entries(url: str, sequences: list[int], acknowledged: set[int]) -> list[Json]:
    """Returns the fields of a `final_read` event for each of `sequences`, up to the first that is unreadable."""
    connection, deadline, reads = Connection(url, 20), time.time() + 90, []
    for sequence in sequences:
        while (response := connection.send_request(f"/v1/operations/{sequence}"))[0] != 200 and time.time() < deadline:
            time.sleep(0.5)
        status, data = response
        fields: Json = {"sequence": sequence, "status": status}
        if status == 200 and (body := ledger_format.extract_body(data[2:])):
            fields |= {
                "body_hash": ledger_format.hash_body(body).hex(),
                "nullifiers": [item[:16].hex() for item in ledger_format.list_nullifiers(body)],
            }
            if sequence in acknowledged:
                fields |= {"certificate": "01" + data[2 + len(body) :].hex(), "body": body.hex()}
        reads.append(fields)
        if status != 200:
            break
    return reads


def read_ledger(clients: Clients, bank: int, entry_count: int) -> None:
    """Reads every acknowledged operation and a seventh of the whole ledger, in processes of their own for speed."""
    acknowledged = set(map(ledger_format.parse_sequence, clients.references))
    sampled = (
        item for item in range(bank - 1, entry_count, 7) if item not in clients.preloaded_sequences or item % 100 == 0
    )
    sequences, urls = sorted(acknowledged.union(sampled)), clients.cluster.network["wallet_urls"][bank - 1]
    with ProcessPoolExecutor(READER_PROCESS_COUNT, multiprocessing.get_context("spawn")) as executor:
        futures = [
            executor.submit(read_entries, random.choice(urls), sequences[index::READER_PROCESS_COUNT], acknowledged)
            for index in range(READER_PROCESS_COUNT)
        ]
        for future in futures:
            for fields in future.result():
                clients.recorder.write_event("final_read", bank=bank, **fields)


def read_bank(clients: Clients, bank: int, entry_count: int, order_deadline: float) -> None:
    """Reads the ledger, every order, and the audits."""
    read_ledger(clients, bank, entry_count)
    for order in clients.officers.orders:
        is_complete = clients.officers.read_order(order, bank, order_deadline if order.get("is_committed") else 0)
        clients.recorder.write_event("final_order", is_complete=is_complete, order_id=order["order_id"], bank=bank)
        if order.get("is_committed") and (bank in order["recipients"] or ("rows" in order and bank == 1)):
            path = clients.cluster.work_directory / f"{order['order_id']}-{bank}.evidence"
            result = clients.recorder.run_command(
                "download",
                "order",
                "download",
                order["order_id"],
                "evidence",
                "--output",
                path,
                *clients.cluster.select_officer(bank, "maker"),
                bank=bank,
                order_id=order["order_id"],
            )
            if names_former_operator(result):
                continue
            clients.recorder.run_command(
                "evidence",
                "audit",
                "verify",
                path,
                "--genesis",
                clients.cluster.get_directory(bank) / "genesis.json",
                bank=bank,
                order_id=order["order_id"],
            )
    clients.recorder.run_command(
        "ledger_audit",
        "audit",
        "ledger",
        "--directory",
        clients.cluster.get_directory(bank),
        "--work-directory",
        clients.cluster.work_directory / f"audit-{bank}",
        bank=bank,
    )
    shutil.rmtree(clients.cluster.work_directory / f"audit-{bank}", ignore_errors=True)
    clients.recorder.run_command(
        "log_check", "officer", "check-log", *clients.cluster.select_officer(bank, "auditor"), bank=bank
    )
    clients.recorder.run_command(
        "key_status", "key", "status", "--directory", clients.cluster.get_directory(bank), bank=bank
    )
    maker = clients.cluster.select_officer(bank, "maker")
    clients.recorder.retry_command("books", "books", "positions", *maker, bank=bank)
    options: list[object] = ["--limit", 10_000]
    while (page := clients.recorder.retry_command("book_events", "books", "events", *options, *maker, bank=bank))[
        "has_more"
    ]:
        options[2:] = "--cursor", page["cursor"]
    if bank in list_sharded_banks(clients.cluster):
        wait_for_shards(clients.cluster, bank, is_final=True)
    clients.recorder.run_command(
        "final_payouts",
        "customer",
        "payouts",
        "--limit",
        10_000,
        *clients.cluster.select_officer(bank, "maker"),
        bank=bank,
    )


def read_final_state(clients: Clients) -> None:
    def read_wallet(wallet: Wallet) -> None:
        """Each stage has its own rule, so that no stronger read hides what a weaker one must find."""
        wallet.sync_wallet(stage="ordinary")
        wallet.import_receipts()
        wallet.sync_wallet("--full", stage="full")
        wallet.paid_commands = []
        wallet.restore_from_seed(stage="restored")
        wallet.sync_wallet("--scan", stage="scanned")

    clients.cluster.wait_until_ready()
    clients.cluster.wait_for_services()
    for intent in clients.replayed_intents:
        clients.submit_payment(intent, random.choice(BANKS))
    clients.recorder.run_tasks([(wallet.repeat_deferred_payments,) for wallet in clients.payers])
    clients.recorder.run_tasks([(clients.shop.read_final_state,)])
    clients.recorder.run_tasks([(clients.hold_officers.release_debtor, debtor) for debtor in clients.debtors])
    clients.recorder.run_tasks([(read_wallet, wallet) for wallet in clients.wallets.values()])
    emptied_wallets = [*clients.debtors, clients.court]
    clients.recorder.run_tasks([(wallet.withdraw_balance,) for wallet in emptied_wallets])
    claims = {*clients.officers.paid_claims, *clients.officers.claims.queue}
    clients.recorder.run_tasks(
        [(clients.officers.pay_out_claim, bank, claim, reference) for bank, claim, reference in claims]
    )
    clients.hold_officers.order_final_statements()
    entry_count = clients.read_entry_count()
    clients.recorder.write_event(
        "committees", chain=clients.connect_to_bank(1).send_request("/v1/committees/0")[1].hex()
    )
    order_deadline = time.time() + 60
    clients.recorder.run_tasks([(read_bank, clients, bank, entry_count, order_deadline) for bank in BANKS])
