# One rule for matching typed text

A model found three rules in the console. Customers were matched by word prefixes in an in-memory list, results by a
lower-case substring, and references and identity numbers exactly. `1985-03-04` found people born on 1985-04-03, `Weiss`
missed Weiß, `cash-1` credited `CASH-1` again, and a freeze of one person left out `t22000129`.

## Searches

| Option | Assessment |
|---|---|
| FTS5's `unicode61` tokenizer | Has no `ß` or `ł`, splits dates and `O'Brien`, and cannot serve results, which are not in SQLite. |
| FTS5's trigrams | Needs three characters, and finds `ann` in Johann. |
| Terms computed in Rust and stored in FTS5 | Chosen. A term is the transliterated text from one word to its end, so `OBrien`, `O Brien` and `brien` are all prefixes. A date is one term. One test runs each search in memory and in SQLite. |

`deunicode` is pinned, because the index stores its output.

One database with 100,000 generated customers was served by 0.1.0 and then, after the migration, by a test build of the new
code. Each figure is the median of nine requests, on a machine with a load of 40. The builds were not alternated.

| `GET /customers` | Word list | FTS5 |
|---|--:|--:|
| `limit=1` | 1,344 ms | 1.5 ms |
| `search=1985-03-04` | 7.4 ms, 38 rows | 2.1 ms, 5 rows |
| `search=ba` | 7.6 ms, 3,682 rows | 4.4 ms, 3,311 rows |
| `search=T22 054321`, where every customer has `T22` | 7.6 ms | 12.2 ms |

The first gain is not from FTS5. The count joined every account with its operation, and is now the highest row number.
`ba` finds fewer rows because a prefix under six characters no longer matches account ids.

## Identifiers

Keys are not transliterated, because they must never change and two references must not merge by sound. A reference keeps
punctuation between digits, since `1/23` and `12/3` can both exist. Another spelling of a used reference is refused instead
of being taken as a repeat: a bank with case-sensitive references then sees an error, and not a deposit that was never made.
