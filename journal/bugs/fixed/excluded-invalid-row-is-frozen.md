# A row that was excluded as invalid was frozen

Status: fixed

A model testing court orders added a two-line note with another account to a row. The preview listed the row as invalid and as valid, and it was
frozen after the maker excluded it.

The check for merged rows ran after the row's targets were added, and reported the whole row. It is now one of the checks of single cells, so a row
with a valid target can only report cells.

Test: `reports_invalid_cell_beside_valid_items`.
