# A misdirected index page made spent nullifiers look unspent

Status: fixed

A model testing storage copied one page of a key run over another. The bank gave 215 wrong answers, and its scan found nothing.

A page's checksum does not cover its position. Each run keeps its pages' first keys in memory, so reads, compactions and the scan now compare them,
without a new format. Adjacent pages of the tag index can share a first key, and an exchange of those is not detected.

Test: `accepts_no_double_spend_after_a_misdirected_or_unreadable_page`.
