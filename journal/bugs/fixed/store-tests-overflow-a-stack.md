# The store's crash tests can overflow a stack

Status: fixed

- **Symptom:** The store's test program aborted with a stack overflow in one of two full test runs.
- **Cause:** The tests ran each crash scenario as a Rayon job, and a store waits for Rayon jobs of its own. A waiting pool thread takes other jobs, so scenarios nested on one stack. With smaller stacks, a debugger showed three nested scenarios.
- **Fix:** The scenarios run on threads outside the pool. Their inputs and assertions are unchanged.
