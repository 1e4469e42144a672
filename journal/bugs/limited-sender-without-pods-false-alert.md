# A limited sender without pods caused a false `network-exposed`

**Found by** a tester of the port limits of egress rules, with real processes.

**Symptom.** All tenants send only to port 443 and admit port 9090. One denied all its egress while another had no pod, and alerted. It alerted again whenever the other's last pod ended.

**Cause.** The query of a confined receiver omits open senders without pods. A limited one was then in no list of the summary, so nothing seemed restricted and the selector stood for all namespaces.

**Fix.** That query counts a limited sender without pods as confined. Test: `scripts/senders-without-pods.txt`, which fails without the fix.

**Cost.** A limited sender that can reach such a receiver alerts from its first pod on, not before, as senders without egress rules do.
