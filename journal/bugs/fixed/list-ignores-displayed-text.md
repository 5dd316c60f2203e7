# Lists ignore text boxes, comment signs and notes in the header

Status: fixed

**Found.** A model testing lists of holds and payrolls saw rows count under a text box that released them, after a leading `# `, and below the heading "All amounts are in cents".

**Cause.** Drawings were not read, and each of the three readers had its own rules for remarks.

**Fix.** `septet-table` reports all three as ambiguities, for every reader. If every row starts like `#1001`, the sign is part of a number. A payroll skips an image that is beside no payment, as it skips a title.

**Cost.** A court's logo needs a confirmation, like its title, and a signed batch can have neither.

**Test.** `reports_a_text_box_and_the_rows_of_a_merged_remark`, `refuses_an_ambiguous_batch`, `lists_every_remark_and_every_commented_row` and `confirms_a_drawing_unless_it_is_a_graphic_beside_no_payment`. The original cases were `order_list_ignores_text_box.sh`, `commented_out_row_is_paid_and_held.sh` and `hold_list_ignores_note_in_header_row.sh`.
