  /v1/calls:
    get:
      summary: Life-safety calls, a row for each household
      description: Open ones come first, then acknowledged ones, then those of floods, each in the given order.
      x-role: viewer
      parameters:
        - &states {name: state, in: query, description: "States with commas between, or `all`. By default `open,acknowledged`.", schema: *string}
        - &callWords {name: q, in: query, description: "For a commander, only those whose texts, contacts, notes, owner or ID have all these words. A word of four letters or more also finds longer ones, and seven digits find a phone. A row's first 1,200 different words are searched. Unread and doubtful rows are searched too, but for the `unfetched`.", schema: *string}
        - &callKind {name: kind, in: query, description: "A kind of the rules, or `unread`, or `doubtful`. The last lists open messages that are no call and may be pleas, the likeliest first. It fetches their texts from the cloudlets.", schema: *string}
        - &callsWait {name: wait, in: query, description: "How many seconds `kind=doubtful` waits for those texts: 6 by default, and at most 60.", schema: *integer}
        - &callEvent {name: event, in: query, description: "An event's ID. That includes calls within 20 km from up to an hour before the event was known. A page may then be short, and still have a `next`.", schema: *string}
        - &callDistrict {name: district, in: query, description: "Only those in that district, or nearest to it. One without a position lies at its cloudlet.", schema: *string}
        - &area {name: bbox, in: query, description: "For a commander, only those in west,south,east,north. One without a position lies at its cloudlet. A page may then be short, and still have a `next`.", schema: *string}
        - &callsSince {name: since, in: query, description: "A list's `version`. It gives the rows that have changed since, by default in any state, in the order of their last change. A longer wait or a merged event is no change. It is a 410 after a restore, a change of places or borders, or a node's work by itself. So is a mute, for a viewer or a feed.", schema: *integer}
        - &order {name: order, in: query, schema: {type: string, enum: [newest, oldest, urgent], default: newest}}
        - &after {name: after, in: query, description: The last page's `next`., schema: *string}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 200}}
        - {name: have, in: query, description: "An earlier page's `edition`. Each row that it had just so is then only its ID, and `calls` is null if the whole page is the same. Urgency and `same_sender` can then lag by 30 s.", schema: *string}
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/Calls"}}}}
        "304": *unchanged
        default: *error
    post:
      summary: One decision on several rows, each unless it has news
      x-role: commander
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [calls]
              properties:
                calls: &seenCalls {type: array, minItems: 1, maxItems: 1000, items: {type: object, required: [id, seen], properties: {id: *string, seen: {type: integer, description: The row's `version`.}, seen_of: &seenOf {type: integer, description: "The row's `version_of`, or 0 if it had none."}}}}
                state: &callState {type: string, enum: [open, acknowledged, closed]}
                owner: &callOwner {type: string, description: "Who has the call, in at most 100 bytes, or empty for nobody. It outlasts the caller's next word."}
                despite: &despite {type: array, items: *string, description: "Other teams at or near these calls' scenes that the commander knows of. With any further one, but for the calls' own owners, an `owner` gets a 409 that names the `teams`."}
                ticket: &ticket {type: string, description: "Its number in another system, in at most 100 bytes. Never for a viewer."}
                by: *by
                note: *string
      responses:
        "200": &coverage
          description: The IDs of the rows that it `covered`, and of those that it `spared`. Send its `undo` to the first that it covered.
          content: {application/json: {schema: {type: object, required: [covered, spared, changed, left, undo], properties: {covered: {type: array, items: *string}, spared: {type: array, items: *string}, changed: *integer, left: *integer, undo: *integer, mirrored: &decisionMirrored {type: boolean, description: "At a cloudlet that has a mirror, whether the decision would outlast its disk."}}}}}
        default: *error
  /v1/calls/{id}/photos:
    parameters: *id
    get:
      summary: The next photo of a row's first 20 messages that may have any, fetched from its cloudlet. The hubs keep no copy
      x-role: commander
      parameters: [*after]
      responses:
        "200":
          description: At most one photo, or one cloudlet that is `missing`.
          content: {application/json: {schema: {type: object, required: [photos, missing], properties: {photos: {type: array, items: {type: object, properties: {producer: *string, seq: *integer, jpeg: {type: string, format: byte}}}}, missing: {type: array, items: *string}, next: *string}}}}
        default: *error
  /v1/calls.csv:
    get:
      summary: All of those calls as CSV. Every export of calls is a 503 while the hub sorts them again. With `kind=doubtful`, the header `Crest-Unfetched` and the name of a download count those whose texts have not come within `wait`
      x-role: feed
      parameters: &exported [*states, *callWords, *callKind, *callsWait, *callEvent, *callDistrict, *area, *callsSince, *order, &ofScenes {name: show, in: query, description: "Only the calls of the scenes that /v1/scenes gives for this.", schema: {type: string, enum: [unowned, owned, news, reopened]}}, &ofTeam {name: owner, in: query, description: "Only the calls of that team's scenes. It needs a role that reads whole calls.", schema: *string}, &asFile {name: download, in: query, allowEmptyValue: true, description: Serve it as a file., schema: *string}]
      responses:
        "200": {description: A row for each household., content: {text/csv: {}}}
        default: *error
  /v1/calls.geojson:
    get:
      summary: All of those calls as GeoJSON
      x-role: feed
      parameters: [*states, *callWords, *callKind, *callsWait, *callEvent, *callDistrict, *area, *callsSince, *order, *ofScenes, *ofTeam, *asFile, *geometry]
      responses:
        "200": {description: A feature for each row., content: {application/geo+json: {}}}
        default: *error
  /v1/calls/{id}:
    parameters: *id
    get:
      summary: One row, with up to 100 items of its history
      x-role: viewer
      parameters: [{name: through, in: query, description: The version that the history starts from. By default the newest., schema: *integer}]
      responses:
        "200": &aCall {description: The row., content: {application/json: {schema: {$ref: "#/components/schemas/Call"}}}}
        "304": *unchanged
        default: *error
    post:
      summary: Acknowledge, close or reopen a row
      x-role: commander
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: It needs a `state`, an `owner`, a `ticket`, an `answer` or a `note`, or else an `undo`.
              properties:
                state: *callState
                owner: *callOwner
                despite: *despite
                ticket: *ticket
                answer: &callAnswer {type: string, description: "Up to 300 characters for the row's one sender, who reads them on the receipt. It cannot be taken back. Never for a viewer."}
                by: *by
                note: *string
                seen: {type: integer, description: "The `version` that the commander saw. It is a 409 if a message has come since, or a colleague has closed, reopened, assigned, answered or annotated the row. That holds for a reopening too. A `note` or a `ticket` without it leaves unread messages unread."}
                seen_of: *seenOf
                sender: {type: boolean, description: Do the same to every row that only this device has called about.}
                seen_all: {type: integer, description: "With `sender`, the `counts.version` that the commander saw. Rows with later news are left. With only `seen`, so are those with later news than this one."}
                undo: {type: integer, description: "The `undo` of an earlier decision on this row. Each row that it changed gets its state back, with its owner and ticket, unless something has happened there since. One from before a restore, or from across a cut, is a 400."}
      responses:
        "200": *aCall
        default: *error
  /v1/notices:
    get:
      summary: The notices that stand on the cloudlets' forms
      x-role: commander
      responses:
        "200":
          description: The newest first, each with the sites that still have it.
          content:
            application/json:
              schema:
                type: object
                required: [notices]
                properties:
                  notices:
                    type: array
                    items: &notice
                      type: object
                      required: [text, until, sites, by, at]
                      properties:
                        text: *string
                        translations: &translations {type: object, additionalProperties: *string, description: "By the form's languages: en, es, fr, ht and vi."}
                        until: {type: string, format: date-time}
                        sites: {type: array, items: *string}
                        by: *string
                        at: {type: string, format: date-time}
        default: *error
    post:
      summary: Post a notice on the form of some cloudlets, in place of their last
      x-role: commander
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: It needs one of `sites`, `district` and `all`.
              required: [text]
              properties:
                text: {type: string, description: "Up to 300 characters, or empty to take their notice down. With its translations it may have 1,500 bytes."}
                translations: *translations
                hours: {type: number, default: 24, maximum: 720}
                sites: {type: array, items: *string}
                district: *string
                all: {type: boolean}
                replaces: {type: string, format: date-time, description: "The `at` of the notice that the commander saw. It is a 409 if any of the sites has another."}
                by: *by
      responses:
        "200": {description: The notice., content: {application/json: {schema: *notice}}}
        default: *error
