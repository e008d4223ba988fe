# The access point died in silence, and phones reached every port

**Found by.** A model tester of outside systems, and a model's reading of the manual.

**How it showed.** After the phones' adapter was plugged in again, or the machine's firewall was reloaded, phones could not reach the form. The service ran on and logged nothing. Anyone on the open Wi-Fi could reach SSH on the cloudlet. Channel 13 in the US, and the countries "UK" and "ZZ", were saved. Huawei's and Kindle's probes got 404 behind a router.

**Cause.** The address and the rules were set once, and only the ending of dnsmasq or hostapd was watched. The rules had no chain for input. Any two letters passed for a country. Probes were compared as whole paths.

**Fix.** Every 2 s the service checks both. It loads changed rules again, which drops no phone. Without its interface or address it exits, and its unit starts it again. Phones reach only the form, DNS and DHCP. `set` checks the country against ISO 3166, and the channel for the US and Canada. Two probes go by their prefix.

**Tests.** `deploy.TestAPhoneThatJoinsIsLedToTheForm`, `accesspoint.TestARadiosCountryAndChannelMustBeLawful`, `portal.TestWhatIsLedToTheForm`. No radio or phone was used.

**Cost.** A technician can no longer log in over the phones' network. For up to 2 s after a firewall's reload, the rules are missing.

**Left.** Other countries that bar channels 12 and 13 are not known to `set`. `run` does not check the law, so that an upgrade stops no access point that works.
