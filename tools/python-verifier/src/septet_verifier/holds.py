"""The evidence bundle of a hold, lift or seizure order (docs/protocol/court-batches.md)."""

from .certificate import Entry, read_commit_certificate
from .committees import read_changes
from .encoding import Reader, compute_hash, require
from .genesis import Genesis
from .signatures import read_signatures

HOLD_SIGNATURE = b"septet/hold-evidence/v1\n"
KINDS = {6: "hold", 7: "lift_hold", 8: "seize"}
REFUSALS = [
    "unknown_hold",
    "expired",
    "excess_amount",
    "stale_version",
    "floor_overflow",
    "too_many_holds",
    "hold_list_full",
]
ORDER_VARIANT, EFFECT_VARIANT = b"\2", b"\6"

Fields = dict[str, object]


def read_u64(reader: Reader) -> int:
    return reader.read_integer(8)


def read_row(reader: Reader, kind: str) -> Fields:
    row: Fields = {"account": reader.read_array(32)}
    if kind == "hold":
        row |= {"amount": read_u64(reader), "priority": reader.read_integer(2)}
        row["expiry_ms"] = reader.read_option(read_u64)
    else:
        row["hold_id"] = f"{reader.read_array(32).hex()}:{reader.read_integer(4)}"
        if kind == "seize":
            row["version"] = read_u64(reader)
        row["amount"] = read_u64(reader) if kind == "seize" else reader.read_option(read_u64)
    return row | {"case_hash": reader.read_array(32)}


def read_outcome(reader: Reader) -> Fields:
    if reader.read_variant("the outcome's variant", [0, 1]) == 0:
        return {"status": "applied", "applied_amount": read_u64(reader)}
    return {"status": "refused", "cause": REFUSALS[reader.read_variant("the refusal", range(len(REFUSALS)))]}


def read_certificate_of(reader: Reader, genesis: Genesis, operation: bytes) -> Entry:
    entry, _ = read_commit_certificate(reader, genesis)
    is_match = compute_hash("septet/operation/v1", operation) == entry.operation_hash
    require(is_match, f"entry {entry.sequence} has another operation's hash")
    return entry


def read_committed_order(reader: Reader, genesis: Genesis) -> tuple[bytes, Fields, list[Fields]]:
    """Return the id, the fields and the rows of an order whose certificate is valid."""
    start_offset = reader.offset
    genesis.read_ledger_id(reader)
    reader.read_bank()  # proposing bank
    order: Fields = {"court": reader.read_text(), "case_number": reader.read_text()}
    order["document_hash"] = reader.read_array(32)
    reader.read_array(32 + 8)  # details_hash, deadline_ms
    order["kind"] = kind = KINDS[reader.read_variant("the order's kind", list(KINDS))]
    if kind == "hold":
        order["is_urgent"] = reader.read_variant("is_urgent", [0, 1]) == 1
    elif kind == "seize":
        order["court_account"] = reader.read_array(32)
        reader.read_array(8 + 32)  # inquiry
    rows = reader.read_list(lambda reader: read_row(reader, kind))
    order_id = compute_hash("septet/order/v1", reader.get_bytes_since(start_offset))
    order["approving_banks"] = list(read_signatures(reader))
    entry = read_certificate_of(reader, genesis, ORDER_VARIANT + reader.get_bytes_since(start_offset))
    return order_id, order | {"sequence": entry.sequence, "time_ms": entry.time_ms}, rows


def verify_hold_bundle(data: bytes, genesis: Genesis) -> Fields:
    """Return the order and the rows that the bundle `data` proves, or raise VerificationError."""
    reader = Reader(data)
    require(reader.read_array(len(HOLD_SIGNATURE)) == HOLD_SIGNATURE, "the file is not the evidence of a hold order")
    if reader.read_variant("the bundle's version", [1, 2]) == 2:
        genesis = read_changes(reader, genesis)
    order_id, order, rows = read_committed_order(reader, genesis)

    start_offset = reader.offset
    require(reader.read_array(32) == order_id, "the outcomes are those of another order")
    outcomes = reader.read_list(read_outcome)
    read_certificate_of(reader, genesis, EFFECT_VARIANT + b"\0" + reader.get_bytes_since(start_offset))

    require(reader.read_integer(4) == len(rows) == len(outcomes), "the numbers of rows, outcomes and cases differ")
    for index, (row, outcome) in enumerate(zip(rows, outcomes, strict=True)):
        start_offset = reader.offset
        _salt, row["case_number"] = reader.read_array(32), reader.read_text()
        case_hash = compute_hash("septet/row-case/v1", reader.get_bytes_since(start_offset))
        require(case_hash == row.pop("case_hash"), f"the row with index {index} has another case")
        row.setdefault("hold_id", f"{order_id.hex()}:{index}")
        row.update(outcome)
    reader.check_end()
    currency = {"code": genesis.currency_code, "decimals": genesis.currency_decimals}
    return {"order_id": order_id, **order, "currency": currency, "rows": rows}
