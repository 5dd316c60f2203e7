# One failed read let a complete snapshot be overwritten

Status: fixed

Found by a model reading the store's code. A timeout on a slot's header made the slot look empty, so the next copy went over the
only complete one. Now only a missing or damaged header means that, and any other error postpones the upload.

Test: `overwrites_no_copy_whose_header_cannot_be_read`.
