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

## Ids, addresses and references in search text

A later review in a browser found that four searches still read identifiers in their own ways. The queue needed an exact id, so a final stop or `0x` found
nothing. No search accepted the start of an address, although the target list prints it. A mistyped address was an error only in the queue.

`SearchPattern` now extracts the identifiers of any text once, and every search asks it. The printed start of an address has 252 of the id's 256 bits, so a
search of the keyed target index tries the 16 ids that it can mean.

| When a search refuses its text | Assessment |
|---|---|
| Whenever it resembles a mistyped identifier | A long deposit reference or identity number resembles one, and could no longer be found. |
| Whenever nothing matches and it could be the start of an id | A case number such as `20270031` could, so a program that checks for a case would get an error. The pages show a notice instead, and only the search of active freezes fails. |
| Only if nothing matches, and it is unmistakably a mistyped identifier | Chosen. |

The audit log's search covers the time as the page prints it. That text depends on the time zone, so it is computed for each row and not stored.
