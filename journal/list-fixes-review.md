# Review of the fixes to lists, payrolls and searches

A model that had not written the fixes read them, and tried its suspicions on a development network, with release 0.4.0 as the control for files. This is no audit.

| Find | Caused by the fixes |
|---|---|
| [A batch in two formats executes twice](bugs/fixed/batch-signed-in-two-formats-executes-twice.md) | Yes |
| [A family name that is a particle is missed](bugs/fixed/person-search-misses-name-that-is-a-particle.md) | Yes |
| [Part of a name is certain](bugs/fixed/person-search-is-certain-of-part-of-a-name.md) | No, a remainder |
| [A payroll with invoice numbers is refused](bugs/fixed/payroll-with-numeric-column-is-refused.md) | Yes |
| [Current formulas are called outdated](bugs/fixed/current-formula-is-called-outdated.md) | Yes |

Each was seen with the programs before its fix. The new tests were run only after it. The workbooks were written by openpyxl and edited, since no spreadsheet program was available.

The changed tests of ignored columns, error texts and ambiguous rows are as strict as before. The evaluator's recursion is bounded.

Read, and not tried:

- A heading of several words above an empty column, such as `Cost centre`, is taken for a note. A payroll then needs its total, and a batch cannot be signed. A logo prevents signing too.
- A program that stores results with fewer than 15 digits could make a small difference of large numbers look outdated.
- A company without a legal form is compared like a person, so it can lack a middle word.
