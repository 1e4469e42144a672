# A Calico address without a prefix length was ignored

- **Found:** A comparison of the adapter with Calico's source.
- **Showed:** `nets: [10.0.0.2]` admitted another tenant's pod, and was `safe`.
- **Cause:** The lists were parsed as the blocks of a NetworkPolicy.
- **Fix:** They are parsed as Felix does. That also showed two more misses: a list with only invalid entries restricts nothing, and a denial whose `notNets` has only IPv6 does not apply to IPv4.
- **Test:** Three scripts in `testdata/scripts/enforced-policies.txt`, and the model of Calico.
