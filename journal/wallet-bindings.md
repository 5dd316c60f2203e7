# The wallet's bindings

## Problem

Banks will build phone apps on the wallet, in Kotlin and Swift. An app must not need a second implementation of paying once, and the tests must not add much time or an unreliable download to CI.

## The interface

`septet-wallet-ffi` wraps the [driver](wallet-driver.md) with the proc macros of UniFFI 0.33, and only converts values. The rules for a payee, an amount and a memo were in the `pay` command, and moved to `Instruction::for_payee`, which both now call.

| Question | Chosen | Not chosen |
|---|---|---|
| Calls | They block, and the work runs on the library's own runtime | `async` exports add `kotlinx-coroutines` to every Kotlin app. Polling on the caller's thread would depend on its stack size, and would run SQLCipher on a thread whose end the library does not control |
| A payment's id | Required | The command's unnamed payments need an acknowledgement after the result is shown. An app has a database for ids |
| Errors | Five variants by what the app does next, with the command's code | One variant for each of the driver's errors would break apps whenever it gains one. The `match` is exhaustive, so a new error must be classified |
| A storage error in `pay` | `Pending`, by the driver's `is_pending` | As `Storage`, an app could take it for "not paid" and choose a new id |
| Amounts | `u64`, and sums saturate | UniFFI has no 128-bit integer |
| Secrets | Strings, which are zeroized once they are Rust's arguments | Byte arrays would let an app clear its own copy, but UniFFI's buffer would still hold one |

Two names avoid Kotlin's own: `shut_down`, because each object has `close`, and `detail`, because each exception has `message`.

`restore` does not use the network, so unlike the command it does not delete a wallet whose account turns out to be unregistered. The app sees `is_registered`.

## Licences

UniFFI is under the MPL-2.0, which `deny.toml` does not allow, and which had counted against [`hpke-rs`](oblivious-transport.md). Its nine crates each have an exception, so any other crate with that licence still fails the check.
The licence covers UniFFI's own files, which are unmodified, and the `septet` executable links none. `cargo deny` also refused `target-lexicon`, whose Apache-2.0 has the LLVM exception. It has an exception too.

## The build and the tests

- The generator is a second target of the same crate, so `cargo build --workspace` builds it. It calls `uniffi::generate` without the features `cli` and `cargo-metadata`, and so runs without Cargo.
- `uniffi_macros` turns on `visit-mut` of `syn` 2. That rebuilds an existing target directory once, from `zeroize_derive` up.
- Debian has Kotlin 1.3, from 2019, which was not tried. conda-forge's 2.3.20 is installed without its JDK. Its `bin/kotlinc` failed outside an activated environment, so the test calls the one in `libexec`.
- The tests share the devnet of the Oblivious HTTP tests. That of the verifier is unsuitable, because its tests compare the ledger with known operations.

On an Intel Xeon (Emerald Rapids) with 32 vCPUs, a load average near 600 and development builds, the Python tests took 8 s and the Kotlin test, with its compilation, 28 s.

One run outside CI, from Python on the same machine:

| Trial | Result |
|---|---|
| Eight threads pay one id | One reference, one debit |
| All validators are paused during a payment | `Pending`. After they resume, the repeated call debits once |
| 40 processes exit without `shut_down`, 20 of them with a thread in `pay`, for ten ids | No crash. Repeating the ten ids leaves ten debits |

Not tried: compiling Swift, any phone, and a balance under a hold. The library links SQLCipher against the system's OpenSSL, which a build for a phone must supply.
