# Stores with different segment sizes overwrote each other's objects

Status: fixed

Found by a model reading the store's code. An object is named by its heights, but its header also counts the pages of all earlier
segments. A store with another `segment_size` could write the same name with another count. A restored copy of the first store
then could not read that object's first page.

Before it hashes the first page, a reader now substitutes its own header for a valid one that differs only in the page counts. New
names would have left the existing objects exposed. No format changes.

Test: `reads_the_objects_that_a_store_with_another_segment_size_has_overwritten`.
