# Breaches of unknown duration

**Problem.** A rule's delay is measured between the times of two actions, and the agent states when it received a commit. After an outage it receives all of them within
milliseconds, so [a breach of 10 s never paged](bugs/pages.md#a-breach-that-began-and-ended-while-the-agent-was-down-never-pages-open). That entry shows that a brief and a long breach give the same events.

The duration cannot be known, but it has a bound: the breach began after the source's last heartbeat. If the time since then reaches the delay, the cell pages one warning
for each rule, which names both explanations. It is a warning because the breach has ended. One that still stands pages as before.

## How does the cell know that a time is only a bound?

Only the last option was built.

| Option | Obstacle |
|---|---|
| Every action after a silence | An agent that was cut off from the cell has buffered exact times. Each such outage would page routine work. |
| Those whose time is close to their arrival, after a silence | It depends on two clocks, and fails while a long replay waits in the agent's buffer. |
| The agent omits `time` | If only its proofs stall, the times are right. A breach of 10 s that pages as critical today would become a warning. |
| The next heartbeat names the replayed versions | An agent that dies before that heartbeat loses the statement. |
| A flag in each action | Chosen. It is outside the digest, like `time`, so two agents may differ in it. It costs one byte in a flagged action, and none otherwise. |

The agent sets the flag if it had no proof of being up to date in the 3 s before it received the commit. The cell looks for it only in steps that begin or end a condition.

A breach that began in time and whose end was replayed may have been shorter than it reads. It keeps its page, whose description says so.

An agent of release 0.2.0 sets no flag, so its replays stay silent.
