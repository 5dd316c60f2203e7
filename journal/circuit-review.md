# Circuit and share proofs against the papers

**Model-labelled, not an audit.** A model that had written none of the code compared `septet-proof`, `septet-crypto`,
`septet-curve`, `septet-simd` and the share proofs of `septet-escrow` with the protocol pages and the sources below. It
found one defect, which the three [earlier reviews](cryptography-review.md) had missed.

## Sources

| Source | Read |
|---|---|
| Groth, ePrint 2016/260 | Sections 3.1 and 3.2, with the proofs of Theorems 1 and 2 |
| Zerocash, extended version of 2014 | Section 4.2 |
| Poseidon, ePrint 2019/458 | The linear layer in 2.3, and sections 4 to 5.5.1; no appendix |
| Zcash protocol specification, `zcash/zips` at `00074e80` | Appendix A from curve conversion to the Merkle path check; appendix B |
| RFC 9497, the editors' source | `VerifyProof` and `ComputeComposites` |
| RFC 9180, the editors' source | Input validation, replay, forward secrecy and bad randomness |
| El Housni's thesis | The G1 and G2 tests in 3.2.2, which repairs Scott's proof for G2 |
| Scott, ePrint 2021/1130 | **Not available** |
| Shoup and Gennaro (TDH2) | **Only the abstract and the start of the introduction were available** |

## The defect: weights that did not bind the key

**Medium; it broke P3 and P4. Fixed.** `ComputeComposites` hashes the prover's public key into the weights. Septet hashed
the ledger, epoch and bank, which name `X_i` but do not fix it until the epoch completes. The challenge did hash `X_i`.

The fifth dealer of a resharing has decrypted its parts of the other four dealings, so it chooses its own new share `x_i`.
Suppose that an order is already known, and that this bank knows every `r_k` of one chunk: it registered those accounts, or
the payer helps it. It picks any shares `D_k = d_k·G`, computes the next epoch's weights, and deals so that
`x_i = 2880·Σ y_k·d_k / Σ y_k·r_k`. The chunk then has a valid proof.

By the code of `Row::decrypt_target`, a recipient that combines it fails the reveal with "committed with a forged proof".
For an identify order it gets a valid bundle in which the records are malformed. The bank is not named for bad shares.

`rejects_wrong_shares_under_a_key_share_chosen_to_fit_them` does this with real dealings, and the wrong shares verified
before the fix. The weights now hash `X_i` in both verifiers. The Python verifier had the same defect, because the protocol
page had it.

## Is the circuit under-constrained?

No such variable was found. `circuit/uniqueness_tests.rs` starts from 608 variables: the 603 fields of the witness, the
constant, `withdrawal_amount`, `PK` and the body hash. One pass over the matrices determines the other 24,112, which
include both roots, the nullifiers, the commitments, `R` and the ciphertext. Both tests together take 0.2 s.

Each row except the 16 input rows was also removed in turn, once (14 s on eight threads):

| Kind of row | Rows | Removals that leave a variable undetermined | The other removals |
|---|--:|--:|---|
| Product | 22,357 | 22,079 | A later assertion determines the variable instead |
| Edwards quotient | 1,004 | 1,004 | |
| Bit | 1,117 | 750 | Flags, positions and `r`, which are fields of the witness |
| Decomposition | 6 | 6 | |
| Inverse | 1 | 1 | |
| Assertion | 60 | 0 | 56 path levels, two flags, input 1's root and the balance |

Only the expected row counts detect the removals of the last column. All counts but that of products follow from the
protocol page. The pass takes the Edwards denominators as nonzero, which holds for points on the curve. It shows that the
outputs are unique; the tests with dishonest witnesses check that they are the specified ones.

## No defect found

| Subject | Comparison |
|---|---|
| Statement | Conditions 1(a) to 1(e) and 2 of Zerocash's `POUR` are present. The input sum may exceed 2⁶⁴, but cannot wrap. Condition 1(f), for the one-time signature, is absent: [payments.md](payment-circuit.md#the-statement) now states the assumption that replaces it |
| Jubjub gadgets | The six constraints of an addition and five of a doubling are Zcash's with `a = -1`, and `d` moved into the denominators |
| Setup, prover | The elements of `σ`, and `A`, `B` and `C`, are those of Groth's 3.2. The quotient's single coset was derived again |
| Poseidon | 8 + 57 and 8 + 60 rounds are Table 2's for 128 bits. Domains use the capacity as in 4.2, with other constants. By computation, element 0's unit vector is cyclic for `M^k` and its transpose for all `k ≤ 4t` |
| Batch equation | Zcash's appendix B, inverted, with 2^129.27 nonzero weights for its 2¹²⁸ - 1. Identity points are rejected, as there |
| Subgroup tests | The condition `gcd(χ(λ), cofactor) = 1` of the thesis's Proposition 3.3 holds as integers in G1 and G2. Both curves have odd order, so the formulas are complete. A multiple at infinity fails both tests |
| Final exponentiation | The addition chain gives `(z - 1)²·(z + p)·(z² + p² - 1) + 3`, which equals `3·(p⁴ - p² + 1)/r` as an integer. A zero Miller value is rejected |
| Lane bounds | Over every quotient of `normalize` in both fields, the result is between 0.989 and 2.007 moduli, so `is_zero` has two cases. No limb reaches 2⁶³. 128 products use 94.6% of a column and add 0.083·p |
| HPKE | Small-order recipient keys are refused when decoded. The signed header supplies the sender authentication and replay protection that base mode lacks |

## Not checked

- The escrow was not compared with TDH2. Its security against chosen ciphertexts rests on extracting `r` from a Groth16 or
  Schnorr proof, and no theorem that was read covers that.
- The products in `Fp12`, the Miller lines and the bucket sums were read but not derived. They rest on differential tests.
- Cryptanalysis of Poseidon after its paper, and constant time in machine code.
