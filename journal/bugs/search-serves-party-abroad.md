# The search left the surviving party of a partial transaction served abroad

**Found by** a model that tested the search for partial transactions.

**Symptom.** The payer was quarantined without its debit, while the payee could spend the credit in the jurisdiction to which it had moved.

**Cause.** The quarantine step marked only residents.

**Fix.** While its search is pending, the former home sends the link's nonce and time in a locate query. The present home quarantines the customer if it has that link, and replies after the commit.
It needs neither its own search nor an agent for that, so two recoveries do not wait for each other. Without a confirmation, the customer is listed as unchecked.
`transaction check` marks nobody abroad, because an operator has [no such authority](operator-blocks-other-jurisdiction.md) outside a recovery.

**Tests.** `SearchCoverageTest.servesNoPartAbroadWhoseCounterpartIsLost` and `LostMovesIT.quarantinesDepartedPartyOfPartialTransfer`. Three tests that expected the payee to be served now expect that after its release.

**Cost.** A recovery can take a customer of another jurisdiction out of service until the operator there decides. The field of the query is optional.
