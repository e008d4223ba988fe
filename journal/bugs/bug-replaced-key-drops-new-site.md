# A new key dropped a cloudlet's new site

- **Found by** a model tester, with `upkeep/replaced_key_drops_new_site`.
- **It showed** so: After `fleet set --lat --lon` and `enrol --replace`, a plea was placed 95 km off.
- **Cause:** The new file took its site from the rules, which follow a cloudlet only after it has moved. A truck's last position was dropped likewise.
- **Fix:** It takes an ordered site first, then the position that the cloudlet last gave, and then the rules' site.
- **Test:** `TestAReplacedCloudletKeepsItsNewestSite`, in `cmd/crest`.
- **Cost:** None.
