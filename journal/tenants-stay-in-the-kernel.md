# A tenant stays in the kernel after its last VM has left

A host dropped a tenant's table 30 s after its last VM there had left, and so stopped relaying for headless hosts, which still send to the old place.
Now the table stays until the tenant is deleted or the host boots.
A headless host's VM got 0 of 5 answers 35 s after its peer had moved, and now gets all (`checks/run headless-host-keeps-a-peer-that-moved`).

| Option | |
|---|---|
| A longer timer | Any cut can be longer |
| Keep it while a host that was headless at the move still is | A host that is down may come back as headless, so those count too. A large fleet always has one that is down, so this is "for ever" with more state, and it still needs the timer for hosts that are up and behind |
| Keep only the routes of the VMs that have left | A second kind of table, which must be told from the first after a restart, and which also grows towards the whole |
| **Keep it** | Removes a rule. The kernel holds at most what the agent does, and relays as a stand-in always has |

Only the last was built. A boot of the old host still ends the relay.
