# A viewer read "Tom Bridge" in a title

**Found by** reading the last fix.

**Cause.** A name passed if it had a sort of place that was not on a list of last names, and that list could never be finished. A title such as "Tom Bridge down", in which the name replaces the label's subject, was not looked at.

**Fix.** The list is turned round. A viewer gets a name only if the gazetteer has it, it is an address, or it has one of some 55 words that are nobody's name, such as "school", with at most one other word.

**Test.** `redact.TestNoTitleOfTheCatalogShowsAFullName` takes every sort of place and every label as a last name, under every kind, through the catalog's own titles.

**Cost.** A viewer reads "Bridge down near Garza" for an unlisted Pelican Bridge, and loses unlisted streets and markets. Listing the place brings its name back, and an observer's token hides nothing.

**Rejected.** Trusting a name whose sort fits the event's kind, since "Tom Bridge collapsed" has exactly the words of a bridge that did. A dictionary of given names, which fails open for each name that it lacks.
