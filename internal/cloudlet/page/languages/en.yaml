# The pages' source is in English, so this needs no phrases.
name: English
