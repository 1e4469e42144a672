package feature

// BreachTenants makes an alert of several breaches state the tenants of each, and gives an incident only those of its own
// breaches. With one list for the alert, a tenant's token read the incidents of other tenants.
const BreachTenants Gate = Release031
