# Journal

Each file records one design decision: the problem, the options with their numbers, the attempts that failed, and the choice. A file describes the code as it was when
the decision was made. [The manual](../README.md#documentation) describes the product as it is now. Models made all the checks and reviews here, and none is an audit.

Most bugs have a file of their own. [`bugs/open`](bugs/open) has those that are still open, wholly or in part, which the [known issues](../docs/known-issues.md) explain to users.
[`bugs/fixed`](bugs/fixed) has the fixed ones, and reports that turned out not to be bugs.

## Circuits and proofs

| File | Subject |
|---|---|
| [account-circuits](account-circuits.md) | Why accounts get hidden states, and what the account and sweep circuits cost. |
| [prover](prover.md) | Why Septet has its own prover, and where a proof's time goes. |
| [proof-ceremony](proof-ceremony.md) | How banks run the proof ceremony over the ledger while two are silent. |
| [genesis-circuits](genesis-circuits.md) | How a new ledger gets its two circuits. |
| [circuit-replacement](circuit-replacement.md) | How a running ledger replaces a flawed circuit. |
| [freeze-tree](freeze-tree.md) | How banks and wallets keep up with a freeze list of a million accounts. |

## Arithmetic and proof verification

| File | Subject |
|---|---|
| [lane-arithmetic](lane-arithmetic.md) | Field arithmetic in eight AVX-512 lanes. |
| [portable-arithmetic](portable-arithmetic.md) | Verification and proving on processors without IFMA. |
| [avx2-backend](avx2-backend.md) | Exact field arithmetic in four lanes of floating-point multiply-adds. |
| [verifier-fixed-cost](verifier-fixed-cost.md) | When a busy worker starts a verifier call. |
| [batch-verification](batch-verification.md) | How to verify many proofs with the fewest multiplications. |
| [relayed-proofs](relayed-proofs.md) | Which checks of a proof only its entry bank needs to make. |
| [proof-attestation](proof-attestation.md) | Why every bank verifies every proof, instead of three attesting to it. |

## Keys, committees and rule versions

| File | Subject |
|---|---|
| [verifiable-dealings](verifiable-dealings.md) | How every honest bank gets a correct share of the escrow key without a complaint round. |
| [person-search](person-search.md) | How an order finds a person's accounts without putting the person on the ledger. |
| [statement-accounting](statement-accounting.md) | What a statement and a seizure count, and why a bundle has no tracing key. |
| [statements](statements.md) | How one approval authorizes a disclosure by account and period, and who learns the tracing keys. |
| [monthly-keys](monthly-keys.md) | How custodians generate and reshare a tracing key for each month. |
| [committee-chain](committee-chain.md) | How verifiers follow the banks' keys from genesis. |
| [member-replacement](member-replacement.md) | How a running ledger replaces a key or a whole bank. |
| [rule-versions](rule-versions.md) | How execution rules and formats change after a release. |
| [rule-version-5](rule-version-5.md) | Why no release passes a queued restriction, and why the freeze interval is constant again. |
| [current-programs-only](current-programs-only.md) | Why banks refuse earlier programs, and consoles wait for rule version 3. |

## Consensus

| File | Subject |
|---|---|
| [consensus-critical-path](consensus-critical-path.md) | Which parts of the consensus library Septet uses, and which it replaces. |
| [stable-leaders](stable-leaders.md) | How a payment went from eight one-way delays to the minimum. |
| [speculative-execution](speculative-execution.md) | Executing a block during its vote. |
| [batch-availability](batch-availability.md) | When a block may list a batch. |
| [timeout-backoff](timeout-backoff.md) | How the view timeout adapts, although the engine's timeouts are constants. |
| [consensus-log-limits](consensus-log-limits.md) | The size of the consensus log, restored logs and its upgrade. |
| [consensus-crate](consensus-crate.md) | Why consensus and its log have a crate of their own. |
| [deterministic-simulation](deterministic-simulation.md) | How the simulation reproduces rare orders of faults. |

## Workers and the network

| File | Subject |
|---|---|
| [worker-design](worker-design.md) | Batch expiry and other small decisions in the worker. |
| [worker-hot-path](worker-hot-path.md) | How the worker spends less on wake-ups and syncs. |
| [admission-control](admission-control.md) | How a worker refuses excess load and keeps its goodput. |
| [backup-submissions](backup-submissions.md) | Why a wallet gives its payment to three banks at once. |
| [link-transport](link-transport.md) | The encrypted calls between bank processes. |
| [slow-links](slow-links.md) | Priorities, flow control and hedging on links that are too slow. |
| [earlier-figures](earlier-figures.md) | The measurements of versions 0.1.0 to 0.3.0 and of later builds, which the performance page no longer has. |
| [final-measurements](final-measurements.md) | Measured results for slow links, overload, shops, payrolls and court orders, with the misses. |
| [http-limits](http-limits.md) | The HTTP server's limits on memory and connections. |
| [oblivious-transport](oblivious-transport.md) | Relays, their cost, and the gateways' keys. |
| [mailbox-coverage](mailbox-coverage.md) | How a wallet knows which payments its mail covers. |
| [mailbox-host](mailbox-host.md) | How a mailbox host stores messages and serves the ledger's data. |
| [mailbox-slow-hosts](mailbox-slow-hosts.md) | How long a sync waits for a slow or lagging host, and what it reports without that host. |

## Execution and storage

| File | Subject |
|---|---|
| [holds](holds.md) | How batches of holds and seizures reach the ledger, the freeze tree and the wallet. |
| [holds-review](holds-review.md) | What a review of holds, seizures and statements found, and which attacks failed. |
| [execution-speed](execution-speed.md) | How a validator executes and stores 100,000 payments/s. |
| [validator-data-path](validator-data-path.md) | How payment bodies move through the validator. |
| [index-shards](index-shards.md) | How the nullifier index moves to other machines of a bank. |
| [index-engine](index-engine.md) | The choice of a storage engine for the nullifier index. |
| [segment-log](segment-log.md) | The append-only log that the batch log and the consensus log share. |
| [archive](archive.md) | Moving old history to object storage. |
| [age](age.md) | Recovery, the index, large states and committee changes in an old ledger. |
| [storage-review](storage-review.md) | A model review of chunked states, adoption, the index's tiers and shards, and the handover. |
| [store-final-review](store-final-review.md) | A model review of the rollback point, the prefetch from shards and the fixed segment size. |
| [archive-reads](archive-reads.md) | Reading the archive without slowing payments. |
| [archive-under-load](archive-under-load.md) | Runs of snapshots and the archive together. |

## Recovery

| File | Subject |
|---|---|
| [state-transfer-by-replay](state-transfer-by-replay.md) | How a bank catches up by replaying verified blocks. |
| [certified-snapshots](certified-snapshots.md) | How a bank with an empty disk avoids replaying the whole ledger. |
| [recovery-without-history](recovery-without-history.md) | How a bank works while its older history is still missing. |
| [restart-readiness](restart-readiness.md) | When a restarted validator may vote and answer. |
| [readiness](readiness.md) | What `/ready` reports. |
| [restart-links](restart-links.md) | How every program learns which blocks an all-bank restart has lost. |
| [recovery-times](recovery-times.md) | The recovery times of release 0.1.0. |

## Court orders and the console

| File | Subject |
|---|---|
| [order-identity](order-identity.md) | What makes two orders the same, and why no row executes twice. |
| [order-exchange](order-exchange.md) | How consoles gather approvals before an order reaches the ledger. |
| [order-safeguards](order-safeguards.md) | The revocation of orders, the registry of court keys, and passing orders on. |
| [freeze-spacing](freeze-spacing.md) | The interval between freezes, which lets slow wallets pay. |
| [batched-share-proofs](batched-share-proofs.md) | How to reveal 50,000 payments in seconds while two banks cheat. |
| [reveal-priority](reveal-priority.md) | How a reveal yields to payments. |
| [target-lists](target-lists.md) | How the console reads a court's list of targets. |
| [console-domains](console-domains.md) | How the console is divided into domains, and where an order's states are defined. |
| [court-batches](court-batches.md) | How a court signs thousands of holds, and how each bank checks a seizure. |
| [console-safeguards](console-safeguards.md) | Two people for each approval, and one payout for each withdrawal. |
| [transfer-decisions](transfer-decisions.md) | Rejections of transfers, beneficiaries, and the return of a withdrawal. |
| [books](books.md) | Positions, settlement between banks, batches of deposits, and how a claim reaches its bank. |
| [payout-files](payout-files.md) | One state for each payout by file, through gaps, failovers and returns. |
| [console-recovery](console-recovery.md) | What a console does when its database is older than the ledger. |
| [console-search](console-search.md) | The one rule by which every search reads its text. |
| [console-order-cost](console-order-cost.md) | What an order costs the consoles. |

## Wallet and shop

| File | Subject |
|---|---|
| [wallet-copies](wallet-copies.md) | How two copies of a wallet pay a name once, and what an old copy does about a lost one. |
| [payment-lifetime](payment-lifetime.md) | When a pending payment expires, and why no old copy resumes one that may have failed. |
| [wallet-copies-review](wallet-copies-review.md) | A model review of those changes, when a sync absorbs notes, and how a sync could avoid its scan at the banks. |
| [wallet-core](wallet-core.md) | The core of a wallet with account states, which does no I/O. |
| [wallet-network](wallet-network.md) | How a wallet verifies relays, mailbox hosts and banks, and fails over between them. |
| [wallet-leaks](wallet-leaks.md) | How a restore, a witness and a sync stopped naming operations, and which leaks must remain. |
| [wallet-driver](wallet-driver.md) | The store, the loop and the prover around that core. |
| [wallet-throughput](wallet-throughput.md) | What limits a payroll, and why refunds waited behind sweeps. |
| [wallet-bindings](wallet-bindings.md) | The wallet for Kotlin, Swift and Python, and UniFFI's licence. |
| [wallet-importer](wallet-importer.md) | How a wallet migrates from the first circuit. |
| [shop-server](shop-server.md) | The long-running wallet of a shop. |
| [shop-integration](shop-integration.md) | Scoped tokens, cancellations, webhooks and the checkout page of a shop. |
| [private-reads](private-reads.md) | Why wallets read the ledger from three banks at once. |

## The wallet of the first circuit

That wallet and its shop were deleted in 0.4.0, and new ledgers do not have its circuit. Most files about wallets and shops in `bugs/fixed` concern that code too.

| File | Subject |
|---|---|
| [payment-circuit](payment-circuit.md) | How the first circuit stays below 2^15 constraints. |
| [note-merging](note-merging.md) | How a wallet merges many notes. |
| [request-nonce](request-nonce.md) | Why numbered payment requests needed a random nonce. |
| [unlinkable-reads](unlinkable-reads.md) | How the names of tables linked a wallet's requests, and the remedy. |
| [repeated-tags](repeated-tags.md) | Copied tags, first syncs, and the observer that measures leaks. |
| [wallet-latency](wallet-latency.md) | Where the time of a wallet command goes. |
| [whole-payments](whole-payments.md) | The shipped wallet in the benchmark, and what one payment costs. |
| [wallet-sessions](wallet-sessions.md) | Whole wallets under load and faults. |
| [wallet-profiles](wallet-profiles.md) | Profiles of the wallet's missed targets. |
| [wallet-halts](wallet-halts.md) | Why syncs and restores did not end on large ledgers. |
| [wallet-sync](wallet-sync.md) | The first design of sync and restore, which private reads replaced. |
| [wallet-cohorts](wallet-cohorts.md) | The first design that hid an account in a wallet's requests, which private reads replaced. |

## Files that users supply

| File | Subject |
|---|---|
| [displayed-tables](displayed-tables.md) | Reading a table as a spreadsheet displays it. |
| [ambiguous-input](ambiguous-input.md) | Why a person confirms a file that can be read in two ways. |
| [list-versions](list-versions.md) | Why a signed batch names the version of the rules for its list. |

## Measurements

| File | Subject |
|---|---|
| [load-generation](load-generation.md) | How the benchmark offers its load beside the banks. |
| [baseline](baseline.md) | The baseline, and the first runs at full size. |
| [time-budget](time-budget.md) | Where the main benchmark's time goes, phase by phase, beside the hardware's limits. |
| [main-job](main-job.md) | The stages of a payment in the main benchmark. |
| [cpu-per-payment](cpu-per-payment.md) | Where a bank's processor time goes. |
| [account-operation-profile](account-operation-profile.md) | The same with account operations, and four savings. |
| [cost-of-bank-fixes](cost-of-bank-fixes.md) | What the fixes to the banks cost the main benchmark. |
| [separate-machines](separate-machines.md) | Runs of earlier builds on separate machines. |
| [worker-scaling](worker-scaling.md) | Reaching 100,000 payments/s with four machines per bank. |
| [scale-out](scale-out.md) | How the rate grows from one to eight machines per bank. |
| [many-machines](many-machines.md) | Whole payments and settlement with every role on machines of its own. |

## Checks and reviews

| File | Subject |
|---|---|
| [history-checker](history-checker.md) | How a record of clients' requests is checked against the promises. |
| [final-check](final-check.md) | Every promise with the rule or test that checks it, and the last runs of the history check and the observer. |
| [history-check-of-orders](history-check-of-orders.md) | Holds, seizures, statements, books and shard machines, checked against what clients paid. |
| [fault-check](fault-check.md) | The promises, tested while banks fail. |
| [fault-fix-check](fault-fix-check.md) | Variations of the faults that had been fixed. |
| [storage-check](storage-check.md) | The claims about snapshots and the archive, compared with their tests. |
| [deployment-check](deployment-check.md) | The package, the systemd unit and the alert rules in use. |
| [upgrade-check](upgrade-check.md) | A running network of 0.3.0, upgraded under load by the changelog. |
| [privacy-check](privacy-check.md) | What banks could see of a wallet's private reads. |
| [cryptography-review](cryptography-review.md) | A review of the cryptography. |
| [circuit-review](circuit-review.md) | The first circuit and the share proofs, compared with their papers. |
| [account-circuit-review](account-circuit-review.md) | A review of the account and sweep circuits. |
| [key-and-ceremony-review](key-and-ceremony-review.md) | Key generation and the ceremony, compared with their papers. |
| [commit-path-review](commit-path-review.md) | A review of the commit path, snapshots and committee changes. |
| [recovery-and-arithmetic-review](recovery-and-arithmetic-review.md) | A review of state transfer, the archive, the portable verifier and identity recovery. |
| [console-and-wallet-review](console-and-wallet-review.md) | A review of the console and the wallet. |
| [wallet-final-review](wallet-final-review.md) | A review of the last fixes in 0.4.0 to refunds, snapshots and tokens. |
| [wallet-review](wallet-review.md) | A review of the fixes in 0.4.0 to the wallet, the shop, payrolls and the HTTP server. |
| [books-review](books-review.md) | A review of payout files, batches of deposits, service accounts and the courts' signatures. |
| [payouts-review](payouts-review.md) | A review of the fixes in 0.5.0 to payout files, returns and batches of deposits. |
| [console-final-review](console-final-review.md) | A review of the anchors of payout periods, truncated statements and approved batches. |
| [manual](manual.md) | How the manual was shortened, and where its internals went. |
| [release-review](release-review.md) | The reviews before a release. |
| [review-of-changed-tests](review-of-changed-tests.md) | Whether changed tests are as strict as those that they replaced. |
| [console-review](console-review.md) | A review of the console's changes since 0.3.0. |
| [restart-link-review](restart-link-review.md) | A review of restart links, the consensus crate and the service directory. |
| [link-review](link-review.md) | A review of slow links, planned ceremonies and the certificates of earlier releases. |
| [servers-review](servers-review.md) | A review of rule version 5, and of the fixes in 0.5.0 to mailbox hosts, relays and console restores. |
| [orders-review](orders-review.md) | A review of the fixes in 0.5.0 to the execution of orders. |
| [payments-review](payments-review.md) | A review of the fixes in 0.5.0 to payments, payrolls and the shop. |
| [statements-review](statements-review.md) | A review of the fixes in 0.5.0 to statements, balances and seizures. |
| [delivery-review](delivery-review.md) | A review of the fixes in 0.5.0 to gaps, former hosts and restores. |
| [rule-version-4-review](rule-version-4-review.md) | A review of account operations, the monthly keys and the AVX2 backend. |
| [list-fixes-review](list-fixes-review.md) | A review of the fixes to lists, payrolls and searches. |
| [wallet-privacy-review](wallet-privacy-review.md) | A review of the fixes to wallets' privacy. |
