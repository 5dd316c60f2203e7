# A bank can omit its own customer from a search for a person

Status: open

- **Found by:** a model reading the known issues.
- **Symptom:** A faulty bank signs "no match", and no other bank notices. An identify order on an account that is found later proves that the answer was false.
- **Cause:** Only the home bank knows its customers.
- **Evidence:** Only read, and not reproduced.
- **Lead:** No fix exists. The same bank can register a false identity, so even decrypting every record would not find the person.
- **Test:** None.
