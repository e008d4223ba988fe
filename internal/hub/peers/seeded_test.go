package peers

import _ "crest/internal/base/seeded"
