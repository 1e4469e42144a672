# An adopted namespace does not end a returned node's host-access exemption

- **Found by** an independent tester (a model), in the fix of [a returned node that hid host access](bug-returned-node-hides-host-access.md). **Open;** no code was tried.
- **Symptom.** A pod binds to such a node, and its namespace gets another tenant afterwards. The finding stays the warning `dedicated-host-access`. So it does if the pod binds while the node is deleted again.
- **Cause.** `recordPlacement` reads the owner at the binding, and `changeOwner` records no placement.
- **Test.** The expected failure `adoption_keeps_host_access_exemption.py`.
