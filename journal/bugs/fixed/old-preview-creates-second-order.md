# An old preview created a second order

Status: fixed

A model testing the pages sent an old preview after its correction was published, and saw no overlap. Replacing a draft that a
checker had just published showed the preview again without a message, and a second click added an order.

Overlaps were stored with the preview. They are now computed for each view, and sending fails if they have changed since. A
replacement of an order that is no longer a draft fails with its status.

Test: `test_old_preview_adds_no_second_order` (tests/browser).
