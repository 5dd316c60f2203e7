# Common bullets made every target invalid

Status: fixed

A model testing court orders pasted lists with `●`, `a)`, `(i)` and `1.1`, and got no target. Ids with a soft hyphen or a zero-width space were
invalid too.

The reader knew four bullets. We did not accept every symbol, because a cross or a question mark can mean that an account does not count. It now takes
dashes, geometric shapes, arrows, the bullets of symbol fonts, letters, Roman numerals and dotted numbers.

Test: `finds_list_with_or_without_header`.
