# The manual's way to change the retention discarded the backup history

**Found by** a model that followed the manual as a bank would.

**Symptom.** It said to add an agent and remove the old one. All times before the addition were then gone.

**Cause.** A new agent's history starts when it is added, which the manual omitted.

**Fix.** The manual says to keep the old agent until the new one reaches back far enough. No code changed.

**Test.** None.
