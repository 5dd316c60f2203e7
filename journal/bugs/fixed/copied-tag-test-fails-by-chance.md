# `reads_no_output_with_a_copied_tag` failed now and then

Status: fixed. The test was wrong, and the wallet was not.

A model reading the history saw 2 of 60 runs count one read too many. An earlier entry had guessed at a retry.

We combined the three shares of each read, as three colluding banks could. Of 80 runs, 5 failed, and none by a retry. In each the wallet had read
**a copy** before the true output: positions 7 and 9 twice, 27 and 29 once, and 44 and 48 twice.

All of those copies were among the ones that should share four bytes of the payment's nullifier. The test drew the fifth byte at random, so one copy in 256 had all
five bytes that a directory lists. Nine such copies fail 3.5% of runs. A wallet must read that copy, which is the documented attack of 2^40 hashes. The test gets
its first 32 bits for free, from simulated proofs.

The test now makes the next byte differ. It also counts the distinct positions that the shares select instead of the shares, so a retry under load cannot fail it,
while any read of a copy still does.
