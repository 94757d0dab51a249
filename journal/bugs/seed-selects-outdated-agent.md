# `backup seed` restored the state of an outdated agent

**Found by** two models, one that followed the manual and one that tried earlier leads.

**Symptom.** The first of two agents had missed a payment. After the loss of all disks, the seed restored its balance of 100 in place of 900, and named no agent.

**Cause.** Every command took the first agent that answered.

**Fix.** A command takes the first agent that has its time, or else the newest. A seed without `--at` or `--agent` needs an answer from each, since a silent one may be the newest.
`backup export`, `restore` and `create` had the same mistake. The newest agent is not always right: one that was just added lacks earlier times.

A model that tested this found that an agent which has caught up covers the time again, with gaps. So a seed with `--at` counts each agent's customers without a gap first.
The first version counted the inexact ones, and another model showed that it preferred an agent that had stopped, which lacks the later customers altogether.

**Cost.** That count reads a whole repository per agent and seeded node, unless `--agent` is given. `backup export` still fails at the first agent's gap. Without a time, a command waits for each agent, up to 60 s for one that hangs.

**Test.** `AgentSelectionIT` and `AgentGapIT`.
