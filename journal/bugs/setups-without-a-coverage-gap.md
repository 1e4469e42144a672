# Setups that no rule checks read safe without a gap

- **Found:** A review of the support matrix. A MIG device beside NVIDIA's device plug-in read `safe`, as did the rest of the column "Invisible".
- **Cause:** Nothing looked for them, although the followed objects show most.
- **Fix:** A coverage gap names the nodes, Ingresses, Gateways, routes and Services that use one. MIG devices are not added to the counter of both publishers: the driver omits the parent of a static MIG device, and with the strategy `single` one `nvidia.com/gpu` is such a device, so neither the limit nor the unit is known.
- **Still open:** What only a node, DNS or a subnet manager knows. Two definitions with different interfaces are the same objects whether or not those are on one VLAN. DeviceTaintRules before 1.37 are an alpha kind that the agent does not follow.
- **Test:** The scripts of `setup-gaps.txt`; open: "two interface names".
- **Cost:** Needs feature version 4. The gaps name no rule, so they page nobody and leave windows checked.
