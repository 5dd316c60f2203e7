# The pages of orders omit a lift's effect, or keep an old state

Status: fixed

**Found** by a model in a browser.

| Symptom | Fix |
|---|---|
| The report on a lift named neither its freeze nor any account | It lists the freeze, and its accounts by whether another freeze covers them. It fails unless the ledger is current, because a report must not be incomplete. |
| An open page kept its warnings, such as "still frozen" | They read every target, so a second loop refreshes them, and waits nine times as long as its last request took, up to 30 s. The reports on freezes and lifts and the list of freezes use it too. A revision number was rejected, because warnings also depend on registrations and court keys. |
| A pending lift was invisible where a second one starts | The freeze's page, the list of freezes and the form show it. |
| Back from an order to the confirmation of a bulk approval gave the browser's error page | The confirmation and a success are a `GET` page that shows the current state. Its URL has the console's numbers of the orders, because 110 ids exceed a proxy's 8 kB. |
| The audit log's second page repeated a row, because each view adds an entry | The links between its pages name the last entry of the first. |

**Tests.** tests/browser/test_order_pages.py.
