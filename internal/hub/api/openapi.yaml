openapi: 3.0.3
info:
  title: crest hub
  version: "1"
  description: |
    Rankings of crowd-reported events, and the decisions that commanders and admins make.
    `x-role` is the least role that may make a request: feed, viewer, commander or admin.
    A viewer's replies have positions rounded to 0.01 degrees, and numbers, handles and addresses taken out.
    A feed gets what a viewer would, and only its token may be given as `?token=`.
    A query parameter that is not listed is refused.
    Replies may gain fields. A list is never null.
security:
  - bearer: []
  - feed: []

paths:
  /v1/rankings/{name}:
    get:
      summary: A ranking, in any format
      x-role: feed
      parameters:
        - &rankingName
          name: name
          in: path
          required: true
          description: '`latest` or an epoch, with an optional ending: `.json`, `.csv`, `.geojson` or `.cap`.'
          schema: {type: string}
          example: latest.csv
        - &revision {name: revision, in: query, description: Needs an epoch. By default the newest., schema: {type: integer, minimum: 1}}
        - {name: download, in: query, allowEmptyValue: true, description: Serve it as a file. CSV gets a byte-order mark., schema: {type: string}}
        - name: kind
          in: query
          description: >-
            With `latest`, any of `kind`, `bbox` and `k` asks the cloudlets for a ranking on demand, which takes a few seconds and a
            commander's token. It is a 503 while eight others are waiting. This one counts only reports that mention the kind.
          schema: {type: string, example: flood}
        - {name: bbox, in: query, description: "Count only reports in this area: west,south,east,north in degrees.", schema: {type: string, example: "-90.1,29.2,-89.8,29.4"}}
        - {name: k, in: query, description: "The length. By default that of the regular ranking, and at most that or 1000, whichever is more.", schema: {type: integer, minimum: 1}}
        - {name: published_at, in: query, description: "Gives again the ranking on demand that this hub gave for the same kind, bbox and k with this published_at, in any format. 404 once it has given 64 others, or restarted.", schema: {type: string, format: date-time}}
      responses: &ranking
        "200":
          description: The ranking. docs/api.md describes the formats other than JSON.
          headers:
            Crest-Epoch: {required: true, schema: {type: integer}}
            Crest-Revision: {required: true, schema: {type: integer}}
            Crest-Complete: {required: true, schema: {type: boolean}}
            ETag: {required: true, schema: {type: string}}
          content:
            application/json: {schema: {$ref: "#/components/schemas/Ranking"}}
            text/csv:
              schema:
                type: string
                description: >-
                  A row for each event, or one with empty event columns. producers, missing and unresolved are counts, and missing_ids has
                  spaces between its items. Other lists have |: a circle is "latitude,longitude kilometres", and a total "kind=ranked/reports".
            application/geo+json: {}
            application/cap+xml: {}
        "304": &unchanged {description: It still has the ETag given in If-None-Match.}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/districts:
    get:
      summary: The districts, and how each stands in the latest ranking
      x-role: viewer
      responses:
        "200":
          description: By ID.
          content: {application/json: {schema: {type: object, required: [epoch, districts], properties: {epoch: {type: integer}, districts: {type: array, items: {$ref: "#/components/schemas/District"}}}}}}
        default: *error
  /v1/districts/{district}/rankings/{name}:
    get:
      summary: A district's ranking
      description: It ranks the events whose home is the district, with reports from every cloudlet.
      x-role: feed
      parameters:
        - {name: district, in: path, required: true, schema: {type: string}, example: orleans}
        - *rankingName
        - *revision
        - {name: download, in: query, allowEmptyValue: true, description: Serve it as a file., schema: {type: string}}
      responses: *ranking
  /v1/rankings/stream:
    get:
      summary: Server-sent events
      description: '`status` carries a Summary every second. `ranking` carries the latest Ranking at the start, and whenever it or its photos change.'
      x-role: viewer
      parameters: [{name: lean, in: query, allowEmptyValue: true, description: "The board's own form, which may change: one `status`, then merge patches of it, and each ranking once.", schema: {type: string}}]
      responses:
        "200": {description: The stream. It ends if its token is revoked., content: {text/event-stream: {}}}
        default: *error
  /v1/epochs:
    get:
      summary: The published epochs, lowest first
      x-role: viewer
      responses:
        "200":
          description: The epochs.
          content: {application/json: {schema: {type: object, required: [epochs], properties: {epochs: &integers {type: array, items: &integer {type: integer, format: int64}}}}}}
        "304": *unchanged
        default: *error
  /v1/events:
    get:
      summary: Every event that was ranked since an epoch, by its best rank
      x-role: viewer
      parameters: [{name: since, in: query, description: The first epoch. At most 2016 published epochs may follow., schema: {type: integer, minimum: 0}}, {name: district, in: query, description: Go by that district's rankings., schema: {type: string}}]
      responses:
        "200":
          description: The events.
          content: {application/json: {schema: {type: object, required: [events], properties: {events: {type: array, items: {$ref: "#/components/schemas/ShiftEvent"}}}}}}
        "304": *unchanged
        default: *error
  /v1/search:
    get:
      summary: The known events that go by a name, or lie near a place
      x-role: viewer
      parameters: [{name: q, in: query, required: true, description: "Words of a title, name, place or kind; a position; or an ID.", schema: {type: string, maxLength: 200}}]
      responses:
        "200":
          description: At most 50 of the total. Names come before places, and ranked events first.
          content: {application/json: {schema: {type: object, required: [events, total], properties: {total: *integer, events: {type: array, items: {$ref: "#/components/schemas/Found"}}}}}}
        "304": *unchanged
        default: *error
  /v1/late:
    get:
      summary: The events that were announced as late, until a commander dismisses or closes them
      x-role: viewer
      responses:
        "200":
          description: The heaviest first.
          content: {application/json: {schema: {type: object, required: [events], properties: {events: {type: array, items: {$ref: "#/components/schemas/LateEvent"}}}}}}
        "304": *unchanged
        default: *error
  /v1/events/{id}:
    get:
      summary: One event, under any ID that it ever had
      x-role: viewer
      parameters: &id [{name: id, in: path, required: true, schema: &string {type: string}}]
      responses:
        "200": {description: The event., content: {application/json: {schema: {$ref: "#/components/schemas/EventDetails"}}}}
        "304": *unchanged
        default: *error
  /v1/events/{id}/history:
    parameters: *id
    get:
      summary: An event's rank, epoch by epoch, up to the last that ranked it
      x-role: viewer
      parameters: [{name: epochs, in: query, schema: {type: integer, minimum: 1, maximum: 288, default: 48}}]
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: object, required: [history], properties: {history: {type: array, items: {$ref: "#/components/schemas/HistoryPoint"}}}}}}
        "304": *unchanged
        default: *error
  /v1/changes:
    get:
      summary: Announcements
      x-role: viewer
      parameters: [{name: after, in: query, description: The last seq that the reader has seen., schema: {type: integer, minimum: 0}}]
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: object, required: [changes], properties: {changes: &changes {type: array, items: {$ref: "#/components/schemas/Change"}}}}}}
        "304": *unchanged
        default: *error
  /v1/steps:
    get:
      summary: What is needed, beside the raw reports, to recompute every ranking
      x-role: commander
      responses:
        "200": {description: The steps in ledger order., content: {application/json: {schema: {$ref: "#/components/schemas/Steps"}}}}
        default: *error

  /v1/photos/{id}:
    get:
      summary: A preview
      x-role: viewer
      parameters: *id
      responses:
        "200": &image {description: The photo. A hidden one is a 404., content: {"image/*": {}}}
        "304": *unchanged
        default: *error
  /v1/photos/{id}/full:
    parameters: *id
    post:
      summary: Have the full-size photo fetched from its cloudlet
      x-role: commander
      responses:
        "202": &progress {description: How far it has come., content: {application/json: {schema: {$ref: "#/components/schemas/Progress"}}}}
        default: *error
    get:
      summary: The full-size photo
      description: 404 until it is requested, and 502 if it could not be fetched.
      x-role: commander
      responses: {"200": *image, "202": *progress, "304": *unchanged, default: *error}
  /v1/photos/{id}/hide:
    post: &hiding
      summary: Hide a photo from everyone
      x-role: commander
      parameters: *id
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {by: &by {type: string, description: "The author, for the settings' token. Any other token's holder is its author."}}}}}
      responses:
        "200":
          description: Whether it is hidden now.
          content: {application/json: {schema: {type: object, required: [hidden], properties: {hidden: &boolean {type: boolean}}}}}
        default: *error
  /v1/photos/{id}/unhide:
    post: {<<: *hiding, summary: Show a hidden photo again}
  /v1/hidings:
    get:
      summary: Who hid or showed which photo
      x-role: commander
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: object, required: [hidings], properties: {hidings: {type: array, items: {$ref: "#/components/schemas/Hiding"}}}}}}
        default: *error

  /v1/map:
    get:
      summary: The cloudlets' sites and the gazetteer
      x-role: viewer
      responses:
        "200": {description: What the map shows beside events., content: {application/json: {schema: {$ref: "#/components/schemas/Map"}}}}
        "304": *unchanged
        default: *error
  /v1/basemap:
    get:
      summary: The PMTiles file that the hub's settings name
      x-role: viewer
      parameters: [{name: Range, in: header, schema: *string}]
      responses:
        "200": {description: All of it., content: {application/vnd.pmtiles: {}}}
        "206": {description: The range., content: {application/vnd.pmtiles: {}}}
        default: *error

  /v1/rulings:
    get:
      summary: Every ruling
      x-role: commander
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: object, required: [rulings], properties: {rulings: {type: array, items: {$ref: "#/components/schemas/Ruling"}}}}}}
        default: *error
    post:
      summary: Make a ruling
      x-role: commander
      parameters: [{name: Idempotency-Key, in: header, description: Makes a retry safe., schema: {type: string, maxLength: 200}}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Ruling"}}}}
      responses:
        "200": {description: "A retry, or a repeat of a ruling in force. This is the first ruling.", content: &ruling {application/json: {schema: {$ref: "#/components/schemas/Ruling"}}}}
        "201": {description: The ruling., content: *ruling}
        default: *error
  /v1/rules/file:
    get:
      summary: The rules file
      x-role: commander
      responses:
        "200": {description: The file., content: {application/yaml: {}}}
        default: *error
    put:
      summary: Replace the rules file
      description: &spreading The hubs go by it from the receipt's `from_epoch`. Each cloudlet reads its reports by its old words until the new ones have reached it.
      x-role: admin
      parameters: [&byQuery {name: by, in: query, schema: *by}]
      requestBody: {required: true, content: {application/yaml: {}}}
      responses: &receipt
        "200": {description: The new rules' version., content: {application/json: {schema: {$ref: "#/components/schemas/RulesReceipt"}}}}
        default: *error
  /v1/rules/places:
    get:
      summary: The gazetteer, without what rulings added
      x-role: commander
      responses:
        "200": {description: "The columns are name, aliases, lat and lon.", content: {text/csv: {}}}
        default: *error
    put:
      summary: Replace the gazetteer
      description: *spreading
      x-role: admin
      parameters: [*byQuery]
      requestBody: {required: true, content: {text/csv: {}}}
      responses: *receipt
  /v1/rules/districts:
    get:
      summary: The districts' borders
      x-role: commander
      responses:
        "200": {description: A FeatureCollection with the properties id and name., content: {application/geo+json: {}}}
        default: *error
    put:
      summary: Replace the districts, from the running epoch on
      x-role: admin
      parameters: [*byQuery, {name: k, in: query, description: "The length of a district's ranking. By default as before, or 10.", schema: {type: integer}}]
      requestBody: {required: true, content: {application/geo+json: {}}}
      responses: *receipt

  /v1/fleet:
    get:
      summary: Every cloudlet, retired ones too
      x-role: admin
      responses:
        "200":
          description: By ID.
          content: {application/json: {schema: {type: object, required: [cloudlets], properties: {cloudlets: {type: array, items: {$ref: "#/components/schemas/Member"}}}}}}
        default: *error
    post:
      summary: Enrol a cloudlet
      x-role: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Enrolment"}}}}
      responses:
        "200": {description: All that the cloudlet needs beside its own key., content: {application/json: {schema: {$ref: "#/components/schemas/Enrolled"}}}}
        default: *error
  /v1/cloudlets/{id}/retire:
    post:
      summary: Take a cloudlet out of the fleet
      x-role: admin
      parameters: *id
      requestBody: {required: true, content: {application/json: {schema: {type: object, properties: {by: *by, note: *string, from_epoch: *integer}}}}}
      responses:
        "200": {description: The cloudlet., content: {application/json: {schema: {$ref: "#/components/schemas/Member"}}}}
        default: *error
  /v1/cloudlets/{id}/revoke:
    post:
      summary: Shut a cloudlet's key out for good
      x-role: admin
      parameters: *id
      requestBody: &decision {required: true, content: {application/json: {schema: {type: object, properties: {by: *by, note: *string}}}}}
      responses:
        "200": {description: The revocation., content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}}
        default: *error
  /v1/clock/accept:
    post:
      summary: Have the fleet's clock follow this hub's wall clock, which it is ignoring
      x-role: admin
      requestBody: *decision
      responses:
        "200":
          description: The step. If it is negative, the fleet's clock runs slow until the two meet.
          content: {application/json: {schema: {type: object, required: [step_ms], properties: {step_ms: *integer}}}}
        default: *error
  /v1/revocations:
    get:
      summary: Every revocation of a cloudlet
      x-role: commander
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: object, required: [revocations], properties: {revocations: {type: array, items: {$ref: "#/components/schemas/Revocation"}}}}}}
        default: *error
  /v1/cloudlets/{id}/accept-loss:
    post:
      summary: Give up a cloudlet's lost reports, so that it counts again
      x-role: admin
      parameters: *id
      requestBody: *decision
      responses:
        "200": {description: The loss., content: {application/json: {schema: {$ref: "#/components/schemas/Loss"}}}}
        default: *error
  /v1/losses:
    get:
      summary: Every accepted loss
      x-role: commander
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: object, required: [losses], properties: {losses: {type: array, items: {$ref: "#/components/schemas/Loss"}}}}}}
        default: *error

  /v1/tokens:
    get:
      summary: Every token, without its secret
      x-role: admin
      responses:
        "200":
          description: The settings' token, then the others, oldest first.
          content: {application/json: {schema: {type: object, required: [tokens], properties: {tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}}}}}
        default: *error
    post:
      summary: Create a token
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [name, role], properties: {name: *string, role: &role {type: string, enum: [feed, viewer, commander, admin]}, by: *by, note: *string}}
      responses:
        "201":
          description: The only time that its secret is shown.
          content: {application/json: {schema: {type: object, required: [name, role, token], properties: {name: *string, role: *role, token: *string}}}}
        default: *error
  /v1/tokens/{name}:
    delete:
      summary: Revoke a token
      x-role: admin
      parameters: [{name: name, in: path, required: true, schema: *string}, *byQuery, {name: note, in: query, schema: *string}]
      responses:
        "200": {description: The token., content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
        default: *error
  /v1/hubs:
    get:
      summary: The hubs, and those that were removed
      x-role: admin
      responses:
        "200": &roster
          description: The newest list that this hub knows.
          content:
            application/json:
              schema:
                type: object
                required: [number, hubs, founders]
                properties:
                  number: {type: integer, description: It rises with each change.}
                  hubs: &hubs
                    type: array
                    items: &hubMember {type: object, required: [id, public_key, peer, url, link], properties: {id: *string, public_key: *string, peer: *string, url: *string, link: *string, state: {type: string, enum: [joining, voting, leaving]}, added: *string}}
                  former: *hubs
                  founders: {type: array, items: *string}
        default: *error
    post:
      summary: Add a hub, or remove one
      x-role: admin
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {add: *hubMember, own_peer: {type: string, description: Where other hubs are to reach a lone one.}, remove: *string, force: {type: boolean}}}}}
      responses:
        "200": *roster
        default: *error
  /v1/backup:
    get:
      summary: A copy of the ledger, for `crest restore`
      x-role: admin
      responses:
        "200": {description: A tar archive whose members are named by their SHA-256., content: {application/octet-stream: {}}}
        default: *error
    post:
      summary: The same, with those members left empty that an earlier backup has
      x-role: admin
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {has: {type: array, items: {type: string}}}}}}
      responses:
        "200": {description: The archive. `crest backup` fills it in., content: {application/octet-stream: {}}}
        default: *error

  /v1/status:
    get:
      summary: The hub's standing, disk and clock, and each cloudlet's link
      x-role: viewer
      responses:
        "200": {description: The status., content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        "304": *unchanged
        default: *error
  /v1/silences:
    get:
      summary: The cloudlets that the leading hub has not heard lately, and those at which a limit bites. Any other hub lists none
      x-role: viewer
      responses:
        "200":
          description: The silent cloudlets, and when each was last heard.
          content:
            application/json:
              schema:
                type: object
                required: [silences, limited, backlog]
                properties:
                  backlog: &backlog {$ref: "#/components/schemas/Backlog"}
                  silences: {type: array, items: {type: object, required: [id, since], properties: {id: *string, since: {type: string, format: date-time}}}}
                  unlinked: {type: array, items: *string, description: The cloudlets that have no link at this moment. Only the leading hub gives it}
                  limited: {type: array, items: {type: object, required: [id, reports], properties: {id: *string, reports: *integer}}}
        "304": *unchanged
        default: *error
  /v1/openapi.yaml:
    get:
      summary: This file
      x-role: viewer
      responses:
        "200": {description: This file., content: {application/yaml: {}}}
        default: *error
  /metrics:
    get:
      summary: Metrics for Prometheus
      x-role: viewer
      responses:
        "200": {description: The metrics., content: {text/plain: {}}}
        default: *error
  /healthz:
    get: &probe
      summary: 200 while the hub runs
      security: []
      responses:
        "200": {description: It is., content: {application/json: {schema: {type: object, required: [status], properties: {status: *string}}}}}
        default: *error
  /readyz:
    get: {<<: *probe, summary: "200 while the hub is fresh, can write its ledger and has no ranking overdue, and else 503"}
  /v1/alerts.atom:
    get:
      summary: An Atom index of the live CAP message, for CAP readers
      x-role: feed
      responses:
        "200": {description: "Its link carries a feed's own token.", content: {application/atom+xml: {}}}
        "304": *unchanged
        default: *error
  /v1/calls:
    get:
      summary: Life-safety calls, a row for each scene
      description: Open ones come first, then acknowledged ones, then those of floods, each in the given order.
      x-role: viewer
      parameters:
        - &states {name: state, in: query, description: "States with commas between, or `all`. By default `open,acknowledged`.", schema: *string}
        - &callWords {name: q, in: query, description: "For a commander, only those whose texts, contacts, owner or ID have all these words. A word of four letters or more also finds longer ones.", schema: *string}
        - &callKind {name: kind, in: query, schema: *string}
        - &callEvent {name: event, in: query, description: "An event's ID. A page may then be short, and still have a `next`.", schema: *string}
        - &callDistrict {name: district, in: query, description: "Only those in that district, or nearest to it. One without a position lies at its cloudlet.", schema: *string}
        - &area {name: bbox, in: query, description: "For a commander, only those in west,south,east,north. One without a position lies at its cloudlet. A page may then be short, and still have a `next`.", schema: *string}
        - &callsSince {name: since, in: query, description: "A list's `version`. It gives the rows that have changed since, by default in any state, in the order of their last change. After a restore it is a 410.", schema: *integer}
        - &order {name: order, in: query, schema: {type: string, enum: [newest, oldest, urgent], default: newest}}
        - &after {name: after, in: query, description: The last page's `next`., schema: *string}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 200}}
        - {name: have, in: query, description: "An earlier page's `edition`. Each row that it had just so is then only its ID, and `calls` is null if the whole page is the same.", schema: *string}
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
                calls: {type: array, minItems: 1, maxItems: 1000, items: {type: object, required: [id, seen], properties: {id: *string, seen: {type: integer, description: The row's `version`.}}}}
                state: &callState {type: string, enum: [open, acknowledged, closed]}
                owner: &callOwner {type: string, description: "Who has the call, in at most 100 bytes, or empty for nobody. It outlasts the caller's next word."}
                ticket: &ticket {type: string, description: "Its number in another system, in at most 100 bytes. Never for a viewer."}
                by: *by
                note: *string
      responses:
        "200":
          description: The IDs of the rows that it `covered`, and of those that it `spared`. Send its `undo` to the first that it covered.
          content: {application/json: {schema: {type: object, required: [covered, spared, changed, left, undo], properties: {covered: {type: array, items: *string}, spared: {type: array, items: *string}, changed: *integer, left: *integer, undo: *integer}}}}
        default: *error
  /v1/calls/{id}/photos:
    parameters: *id
    get:
      summary: The next photo of a call, fetched from its cloudlet
      x-role: commander
      parameters: [*after]
      responses:
        "200":
          description: At most one photo, or one cloudlet that is `missing`.
          content: {application/json: {schema: {type: object, required: [photos, missing], properties: {photos: {type: array, items: {type: object, properties: {producer: *string, seq: *integer, jpeg: {type: string, format: byte}}}}, missing: {type: array, items: *string}, next: *string}}}}
        default: *error
  /v1/calls.csv:
    get:
      summary: All of those calls as CSV
      x-role: feed
      parameters: &exported [*states, *callWords, *callKind, *callEvent, *callDistrict, *area, *callsSince, *order, {name: download, in: query, allowEmptyValue: true, description: Serve it as a file., schema: *string}]
      responses:
        "200": {description: A row for each scene., content: {text/csv: {}}}
        default: *error
  /v1/calls.geojson:
    get:
      summary: All of those calls as GeoJSON
      x-role: feed
      parameters: *exported
      responses:
        "200": {description: A feature for each scene., content: {application/geo+json: {}}}
        default: *error
  /v1/calls/{id}:
    parameters: *id
    get:
      summary: One scene, with up to 100 items of its history
      x-role: viewer
      parameters: [{name: through, in: query, description: The version that the history starts from. By default the newest., schema: *integer}]
      responses:
        "200": &aCall {description: The scene., content: {application/json: {schema: {$ref: "#/components/schemas/Call"}}}}
        "304": *unchanged
        default: *error
    post:
      summary: Acknowledge, close or reopen a scene
      x-role: commander
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: It needs a `state`, an `owner`, a `ticket` or a `note`, or else an `undo`.
              properties:
                state: *callState
                owner: *callOwner
                ticket: *ticket
                by: *by
                note: *string
                seen: {type: integer, description: "The `version` that the commander saw. It is a 409 if a message has come since, or the scene was closed or reopened."}
                sender: {type: boolean, description: Do the same to every scene that only this device has called about.}
                seen_all: {type: integer, description: "With `sender`, the `counts.version` that the commander saw. Scenes with later news are left. With only `seen`, so are those with later news than this one."}
                undo: {type: integer, description: "The `undo` of an earlier decision on this scene. Each scene that it changed gets its state back, unless something has happened there since."}
      responses:
        "200": *aCall
        default: *error
  /v1/incidents:
    get:
      summary: Each event that was ranked, until a person closes it, the last ranked first
      x-role: viewer
      parameters:
        - {name: status, in: query, description: "Statuses with commas between, or `all`. By default all but `closed`.", schema: *string}
        - {name: ranked, in: query, description: "Only those in the latest ranking of the whole region, or in no latest ranking at all.", schema: {type: string, enum: [top, earlier]}}
        - {name: district, in: query, description: Only those whose home it is., schema: *string}
        - {name: limit, in: query, schema: *integer}
      responses:
        "200": {description: "The incidents, without their histories.", content: {application/json: {schema: {type: object, required: [incidents, total], properties: {incidents: {type: array, items: {$ref: "#/components/schemas/Incident"}}, total: *integer}}}}}
        "304": *unchanged
        default: *error
  /v1/incidents/{id}:
    parameters: *id
    get:
      summary: The incident that an event is a part of, with its history
      x-role: viewer
      responses:
        "200": &anIncident {description: The incident., content: {application/json: {schema: {$ref: "#/components/schemas/Incident"}}}}
        "304": *unchanged
        default: *error
    post:
      summary: Set an incident's status, owner or ticket, or add a note
      x-role: commander
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                status: &incidentStatus {type: string, enum: [open, assigned, on-scene, closed]}
                owner: *string
                ticket: *ticket
                by: *by
                note: *string
                seen: {type: integer, description: The `version` that the commander saw. Any other is a 409.}
      responses:
        "200": *anIncident
        default: *error
  /v1/timeline.csv:
    get:
      summary: All that has happened to each incident and each call, with the minutes since it began
      x-role: commander
      parameters: [{name: download, in: query, allowEmptyValue: true, description: Serve it as a file., schema: *string}]
      responses:
        "200": {description: A row for each step., content: {text/csv: {}}}
        default: *error
  /v1/events/{id}/reports:
    parameters: *id
    get:
      summary: The reports that an event's last ranking counts, newest first, fetched from the cloudlets
      x-role: commander
      parameters: [*after, {name: limit, in: query, description: A page is shorter where a link is slow., schema: {type: integer, minimum: 1, maximum: 100, default: 25}}]
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/Reports"}}}}
        default: *error

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
    feed: {type: apiKey, in: query, name: token}
  responses:
    Error:
      description: 401 for a missing, wrong or revoked token; 403 for too low a role; 503 while the hub catches up or lacks a majority.
      content: {application/json: {schema: {type: object, required: [error], properties: {error: {type: string, description: The cause and the remedy.}}}}}
  schemas:
    Ranking:
      type: object
      required: [epoch, revision, ends_at, published_at, complete, producers, missing, events, changes]
      properties:
        epoch: *integer
        revision: *integer
        ends_at: &time {type: string, format: date-time}
        published_at: *time
        complete: {type: boolean, description: True only if missing is empty.}
        producers:
          type: array
          description: The ranking counts exactly the reports with seq <= cut at each of these.
          items: {type: object, required: [id, cut], properties: {id: *string, cut: *integer}}
        missing: &missing {type: array, items: {$ref: "#/components/schemas/Missing"}}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        changes: *changes
        totals:
          type: object
          description: >-
            By kind, the reports of trouble in the window, and how many of them ranked events count. Every ranking that this release
            publishes has it, but for one that `k` alone cuts short.
          additionalProperties: {type: object, required: [reports, ranked], properties: {reports: *integer, ranked: *integer, closed: {type: integer, description: "Those that a resolve or mark-false closed, or that add nothing because their senders' own are closed."}}}
        last_known:
          type: array
          description: Up to 100 events that are out of the ranking because cloudlets are missing, each as it was last ranked. They are in no score, and have no trend or photos.
          items: {$ref: "#/components/schemas/LastKnown"}
        moved:
          type: array
          description: How many reports this ranking counts for another event than the last ranking that counted them did.
          items: {type: object, required: [from, to, reports], properties: {from: *string, to: *string, reports: *integer}}
        moved_without: {type: array, description: "Counted cloudlets that were away, and could not say which of their reports moved.", items: *string}
        district: {type: string, description: "In a district's ranking, its ID."}
        reaching:
          type: array
          description: In a district's ranking, the ranked events of other districts that have ground in it.
          items: {type: object, required: [id, title, score], properties: {id: *string, title: *string, score: {type: integer}, district: *string}}
        unresolved:
          type: array
          description: Groups of reports as heavy as a ranked event that could not be told apart.
          items: {type: object, required: [guard, score], properties: {guard: *string, score: *integer, name: *string, location: &location {$ref: "#/components/schemas/Location"}}}
        query:
          type: object
          description: Set in a ranking on demand. An event there whose ID starts with `Q-` is known to no other ranking.
          required: [k]
          properties: {kind: *string, bbox: {type: array, minItems: 4, maxItems: 4, items: {type: number}}, k: *integer}
    Missing:
      type: object
      required: [id, reason, since]
      properties: {id: *string, reason: {type: string, enum: [unreachable, late, budget, clock, data-lost]}, since: *time}
    Location:
      type: object
      nullable: true
      required: [lat, lon]
      properties: {lat: &number {type: number}, lon: *number}
    Event:
      type: object
      required: [rank, id, score, reporters, disputed, cloudlets, trend, kind, title, location, extent_m, first_seen, photos]
      properties: &event
        rank: *integer
        id: {type: string, example: E-142}
        score: *integer
        reporters: {type: integer, description: "Distinct (cloudlet, reporter) pairs in the window."}
        disputed: {type: integer, description: Reporters whose newest word denies the event or says that it is over.}
        cloudlets: *integer
        trend: {type: string, enum: [new, rising, steady, falling, unknown]}
        <<: &description
          kind: *string
          kinds: {type: array, description: "All its main kinds, kind first. Only events in rankings of the first release lack it.", items: *string}
          title: *string
          location: *location
          place: {type: string, description: The nearest place in the gazetteer.}
          extent_m: {type: integer, description: "The radius that holds the event, allowing for the error of a rough position."}
          district: {type: string, description: The ID of its home district.}
          area:
            type: array
            description: Circles that cover a wide event. A compact one has none.
            items: {type: object, required: [lat, lon, radius_m], properties: {lat: *number, lon: *number, radius_m: *integer}}
          densest:
            type: array
            description: Where the reports of an event over 10 km across are densest, the heaviest part first. percent is its estimated share of the pinned reports.
            items: {type: object, required: [lat, lon, radius_m, percent], properties: {lat: *number, lon: *number, radius_m: *integer, percent: *integer, place: *string}}
          first_seen: *time
          names: &strings {type: array, items: *string}
        photos: &photos {type: array, items: {type: object, required: [url], properties: {url: *string}}}
    District:
      type: object
      required: [id, name, cloudlets, missing, events, reporters, last_known]
      properties:
        id: *string
        name: *string
        cloudlets: {type: integer, description: How many stand in it.}
        missing: {type: array, description: Those of them that the ranking lacks., items: *string}
        events: *integer
        reporters: {type: integer, description: The sum over its ranked events.}
        last_known: *integer
        top: {type: object, required: [id, title, score], properties: {id: *string, title: *string, score: *integer, district: *string}}
    LastKnown:
      type: object
      required: [rank, id, score, reporters, kind, title, location, epoch, ends_at, missing]
      properties:
        <<: *event
        epoch: {type: integer, description: The last that ranked it.}
        ends_at: *time
        missing: {type: array, description: The cloudlets that held its reports then and have been missing since., items: *string}
    EventDetails:
      type: object
      description: The numbers are from the last ranking that listed the event, and are left out if none did.
      required: [id, ranked, texts, samples, photos, hidden_photos, lineage]
      properties:
        <<: *event
        merged_into: {type: string, description: The ID that it goes by now. All but id and lineage describe that event.}
        ranked: {type: boolean, description: Whether the latest ranking lists it.}
        epoch: *integer
        revision: *integer
        complete: *boolean
        weight: {type: integer, description: What its kind multiplies its score by.}
        rank_in: &rankIn {type: string, description: "The district that rank is of, if only that ranks the event."}
        texts: *strings
        why_not: &whyNot {$ref: "#/components/schemas/WhyNot"}
        late:
          type: object
          description: There while /v1/late lists the event.
          properties: &late
            epoch: {type: integer, description: "The past epoch in which it scored highest, of those that it entered late."}
            ends_at: *time
            change: {type: integer, description: The seq of the newest announcement that calls it late.}
            announced_at: *time
            shown_live: {type: boolean, description: Whether the latest ranking listed it then or since.}
        samples: &samples
          type: array
          description: The texts with their senders, whom a viewer is not told.
          items: {type: object, required: [text], properties: {text: *string, cloudlet: *string, reporter: *string, received: *time}}
        hidden_photos: *photos
        lineage: *changes
    LateEvent:
      type: object
      description: The numbers are those of its epoch.
      required: [id, title, score, epoch, ends_at, change, announced_at, shown_live, samples, photos]
      properties: {<<: [*event, *late], samples: *samples}
    ShiftEvent:
      type: object
      required: [id, title, first_epoch, last_epoch, best_rank, most_reporters]
      properties: {<<: *description, id: *string, first_epoch: *integer, last_epoch: *integer, best_rank: *integer, most_reporters: *integer, why_not: *whyNot}
    Found:
      type: object
      required: [id, title, live, by]
      properties:
        <<: *description
        id: *string
        rank: {type: integer, description: In the latest ranking. Left out if that does not list it.}
        live: {type: boolean, description: False once it has faded from the catalog.}
        closed: {type: string, enum: [resolve, mark-false], description: The action of the ruling that keeps it out of the ranking. Left out if there is none.}
        by: {type: string, enum: [name, place]}
    WhyNot:
      type: object
      description: >-
        Why the latest ranking does not list an event. merged: it went into another. closed, reopening: a ruling resolved it or
        marked it false, or that was just undone. missing, retired: it left when these cloudlets did. muted, withdrawn: it left
        at a mute, or because reporters took their word back or now count for another event. outscored: the ranking is full, and it
        has at most last_score. no-reports: none of its reports is in the window.
      required: [reason]
      properties:
        reason: {type: string, enum: [merged, closed, reopening, missing, retired, muted, withdrawn, outscored, no-reports]}
        into: *string
        ruling: *integer
        action: *string
        by: *string
        cloudlets: *strings
        last_score: *integer
    HistoryPoint:
      type: object
      description: The numbers are null where the event was not ranked.
      required: [epoch, complete, rank, score, reporters]
      properties: {epoch: *integer, complete: *boolean, rank: &maybe {type: integer, nullable: true}, score: *maybe, reporters: *maybe, rank_in: *rankIn}
    Change:
      type: object
      required: [seq, epoch, type]
      properties:
        seq: *integer
        epoch: *integer
        type: {type: string, enum: [merge, split, ruling, rules, late, restore]}
        from: *strings
        to: *strings
        ruling: *integer
        action: *string
        by: *string
        undoes: {type: integer, description: "In /v1/changes, the ruling that an undo takes back."}
        note: {type: string, description: "Why a ruling was not carried out, no longer holds or holds again; or what a restore lost."}
    Steps:
      type: object
      required: [rules, steps]
      properties:
        version: {type: integer, description: The version of the computation that made the steps from epoch version_from on.}
        version_from: *integer
        rules: {type: object, description: "Each version of the rules by its name. One with places_of has the places of that version.", additionalProperties: {type: object}}
        steps:
          type: array
          items:
            type: object
            required: [index, epoch, revision, rules, producers, missing]
            properties:
              index: *integer
              type: {type: string, enum: [learn, rank], description: "A learn step decides what the events are, and has no ranking. Steps of the first release have no type."}
              epoch: *integer
              revision: {type: integer, description: 0 for a learn step.}
              rules: *string
              producers:
                type: array
                items:
                  type: object
                  required: [id, cut, learn_cut]
                  properties:
                    id: *string
                    budget_bytes: *integer
                    vocabulary: {type: string, description: The version of the rules whose words it read its reports by.}
                    cut: *integer
                    learn_cut: *integer
                    earlier_cuts: *integers
                    older_epoch: *integer
                    censuses:
                      type: array
                      description: Which reports it judged under each resolve or mark-false, and how it read them, unless an earlier step has said.
                      items: {type: object, required: [ruling], properties: {ruling: *integer, after: *integer, through: *integer, frame: *string, vocabulary: *string, seen_by: *string}}
                    last_step: {type: integer, description: The last rank step that counted it.}
                    remembers_from: {type: integer, description: "The first step whose labels it still knows, if it has forgotten earlier ones."}
                    moves_unknown: {type: boolean, description: True if it could not say which reports moved.}
                    hash: {type: string, description: That of the cloudlet's log at the cut.}
                    doubts:
                      type: object
                      description: The reports that later ones may have withdrawn. It bears on photos and texts, and on no score.
                      properties:
                        seqs: *integers
                        through: {type: integer, description: The last report that may have withdrawn one that seqs leaves out.}
                    closed_cuts: {type: object, description: "By the seq of a resolve or mark-false, the last report saved before it.", additionalProperties: *integer}
              missing: *missing
              remembered: {type: object, description: "With an incarnation, the events of lost steps that a witness remembered."}
              prepares: {type: boolean, description: True of a rank step that took the learn step's samples before it counted.}
              counts_only: {type: boolean, description: "True of a step that learnt nothing, since learning had failed."}
              incarnation: {type: object, properties: {epoch: *integer, last_id: *integer, last_change: *integer, kept_epoch: *integer, kept_change: *integer}}
    Progress:
      type: object
      required: [state, received, size]
      properties: {state: {type: string, enum: [none, fetching, ready, failed]}, received: *integer, size: {type: integer, description: 0 until it is known.}}
    Hiding:
      type: object
      required: [photo, hidden, by, at]
      properties: {photo: *string, hidden: *boolean, by: *string, at: *time}
    Map:
      type: object
      required: [cloudlets, places, basemap]
      properties:
        cloudlets: &sites {type: array, items: {type: object, required: [name, lat, lon], properties: {name: *string, lat: *number, lon: *number}}}
        places: *sites
        basemap: *boolean
    Ruling:
      type: object
      description: docs/rulings.md gives the fields that each action takes.
      required: [action]
      properties:
        seq: {type: integer, readOnly: true}
        at: {<<: *time, readOnly: true}
        from_epoch: {type: integer, readOnly: true}
        undone: {type: boolean, readOnly: true}
        lapsed: {type: boolean, readOnly: true, description: "It could not be carried out, or no longer holds."}
        action: {type: string, enum: [merge, split, keep-apart, rename, add-place, add-alias, resolve, mark-false, dismiss, mute, undo]}
        by: *by
        note: *string
        events: *strings
        name: *string
        aliases: *strings
        lat: *number
        lon: *number
        reporter: *string
        undoes: *integer
        last_change: {type: integer, description: "For dismiss, resolve and mark-false, the newest announcement that the author knew of. By default the hub's newest."}
        seen: {type: integer, writeOnly: true, description: How many rulings the author knew of. A later one on the same subject makes this a 409.}
        expires: {<<: *time, writeOnly: true, description: "By the fleet's clock. A ruling that arrives later is a 409."}
    RulesReceipt:
      type: object
      required: [version, from_epoch, changed]
      properties: {version: *string, from_epoch: *integer, changed: *boolean}
    Act:
      type: object
      required: [by, at]
      properties: &act {by: *string, note: *string, at: *time}
    Loss:
      type: object
      required: [cloudlet, by, at, cut, step]
      properties: {<<: *act, cloudlet: *string, cut: *integer, step: *integer}
    Revocation:
      type: object
      required: [cloudlet, by, at]
      properties: {<<: *act, cloudlet: *string, public_key: *string}
    Token:
      type: object
      required: [name, role]
      properties: {name: *string, role: *role, created: &anAct {$ref: "#/components/schemas/Act"}, revoked: *anAct}
    Enrolment:
      type: object
      required: [id, public_key, kbps]
      properties:
        <<: &enrolled {id: *string, public_key: *string, kbps: *number, budget_bytes: *integer, daily_bytes: *integer}
        lat: *number
        lon: *number
        uplink: {type: string, description: The ID of the terminal that it shares with other cloudlets.}
        replace: {type: boolean, description: Give a cloudlet that is enrolled a new key or link.}
        by: *by
        note: *string
    Member:
      type: object
      required: [id, public_key, kbps, budget_bytes, terms, revoked, location]
      properties:
        <<: *enrolled
        uplink:
          type: object
          description: The terminal that it shares. Its own budget is a part of the terminal's.
          properties: {id: *string, kbps: *number, cloudlets: *integer, budget_bytes: *integer}
        location: *location
        terms: {type: array, items: {type: object, required: [from_epoch], properties: {from_epoch: *integer, until_epoch: *integer}}}
        enrolled: *anAct
        retired: *anAct
        revoked: *boolean
        mirrored: {type: boolean, description: There if it had a mirror when it was last counted.}
    Enrolled:
      type: object
      required: [cloudlet, hub_keys, dial, rules]
      properties: {cloudlet: {$ref: "#/components/schemas/Member"}, hub_keys: *strings, dial: *strings, form: *string, cluster: *string, rules: {type: object}}
    Incident:
      type: object
      required: [id, title, kind, location, status, owner, ticket, first_ranked, last_epoch, events, version]
      properties:
        id: {type: string, description: Its event's present ID.}
        title: *string
        kind: *string
        location: {type: object, nullable: true, properties: {lat: *number, lon: *number}}
        district: *string
        rank: {type: integer, description: "In the latest ranking, or in that of the district `rank_in`."}
        rank_in: *string
        status: *incidentStatus
        owner: *string
        ticket: *ticket
        first_ranked: *time
        last_epoch: *integer
        events: {type: array, items: *string, description: The ranked events that have been merged into it.}
        version: *integer
        history:
          type: array
          items: {type: object, required: [what, events, at], properties: {what: {type: string, enum: [ranked, returned, handled, resolve, mark-false]}, events: {type: array, items: *string}, status: *incidentStatus, owner: *string, ticket: *ticket, note: *string, by: *string, at: *time}}
    Calls:
      type: object
      required: [calls, version, counts, waiting]
      properties:
        version: {type: integer, description: The `since` that gives all later changes. An export has it in the header `Crest-Calls-Version`.}
        gone: {type: array, items: *string, description: "With `since`, the rows that have become part of another, or that have changed and do not fit the filters."}
        calls: {type: array, nullable: true, items: {oneOf: [{$ref: "#/components/schemas/Call"}, *string]}}
        edition: {type: string, description: Stands for these rows.}
        next: {type: string, description: There if more follow.}
        counts: &callCounts
          type: object
          required: [open, flood, acknowledged, closed, calls, version, waiting]
          properties:
            open: *integer
            flood: {type: integer, description: The open scenes that only a flooding or muted device has called about.}
            unread: {type: integer, description: "Further open rows, of texts in a language that crest cannot read. Only `kind=unread` lists them."}
            acknowledged: *integer
            closed: *integer
            calls: {type: integer, description: The reports behind all scenes.}
            version: {type: integer, description: It rises whenever a scene changes.}
            waiting: {type: integer, description: The calls that wait for a link.}
            partial: {type: boolean, description: "There if the hub shows only recent calls, while it sorts the earlier ones."}
        waiting: {type: array, items: {type: object, required: [producer, count], properties: {producer: *string, count: *integer}}}
    Call:
      type: object
      description: Its message is the scene's first call, with the household's best place and its contact.
      required: [id, state, producer, seq, received, text, location, event, crowd, reporters, calls, updated, cleared, all_clear, flood, version, history]
      properties:
        <<: &message
          <<: &told
            producer: *string
            seq: *integer
            received: *time
            text: *string
            location: &maybeAt {type: object, nullable: true, required: [lat, lon], properties: {lat: *number, lon: *number}}
            precision_m: *integer
            at_cloudlet: {type: boolean, description: The location is only where the sender reported from.}
            reporter: {type: string, description: Never for a viewer.}
          kind: *string
          place: {type: string, description: An address or a name in the text.}
          contact: {type: string, description: Never for a viewer.}
        id: *string
        state: *callState
        event: {type: string, nullable: true, description: The event that it matches.}
        crowd: {type: boolean, description: "These calls are about that event's own scene, and not a household in or near it."}
        reporters: *integer
        calls: {type: integer, description: It is 0 in a row that shows a later place or contact which may be of another household.}
        updated: *time
        cleared: {type: integer, description: The reporters whose last word is that there is no danger.}
        all_clear: {type: boolean, description: All of them have said so. It stays until it is closed.}
        flood: *boolean
        urgency: {type: integer, description: The points for its plight and its wait.}
        reasons: {type: array, items: *string, description: What those points are for.}
        people: *integer
        water_cm: *integer
        has_photos: {type: boolean, description: A message came with photos. The form can also add some later.}
        owner: *callOwner
        ticket: *ticket
        latest_text: {type: string, description: "The newest that anyone has said, or empty if that is `text` or a withdrawal."}
        same_sender: {type: array, items: *string, description: The other scenes that the same device has last called about. Never for a viewer.}
        follows: {type: string, description: "In a row that began without a call, the row of the call that the same device had made."}
        moved: {type: integer, description: "How many of the `version` messages and decisions have since gone to another row, because a message came late. The history has the rest."}
        sender_calls:
          type: object
          description: In a scene by itself, what a decision with `sender` would cover. Never for a viewer.
          required: [not_closed, seen_all]
          properties: {not_closed: *integer, seen_all: *integer}
        outcome:
          type: object
          description: In the reply to a decision, how many scenes got another state, how many were left because they had news, and its `undo`.
          required: [changed, left, undo]
          properties: {changed: *integer, left: *integer, undo: *integer}
        decision: &callDecision {type: object, required: [state, by, at], properties: {<<: *act, state: *callState, owner: *callOwner, ticket: *ticket}}
        version: {type: integer, description: The length of its history.}
        history:
          type: array
          description: Its newest messages and decisions, newest first.
          items:
            type: object
            properties:
              <<: *message
              says: {type: string, enum: [danger, all-clear, taken-back, corrected, follow-up]}
              corrects: {type: boolean, description: This follow-up replaces an earlier message.}
              replaced: {type: boolean, description: "Its sender has since corrected it, or taken it back."}
              more: {type: integer, description: The calls that travelled with it only as a number.}
              decision: *callDecision
    Reports:
      type: object
      required: [event, epoch, revision, total, reports, places, missing, complete]
      properties:
        event: *string
        epoch: *integer
        revision: *integer
        total: {type: integer, description: The event's reports at the cloudlets that answered.}
        reports: {type: array, items: {type: object, required: [producer, seq, received, text, location, danger], properties: {<<: *told, tags: *strings, danger: *boolean, places: *strings}}}
        places:
          type: array
          description: The places and addresses that this page's reports name.
          items: {type: object, required: [name, address, reports, location], properties: {name: *string, address: *boolean, reports: *integer, location: *maybeAt}}
        missing: {type: array, items: {type: object, required: [id, reason], properties: {id: *string, reason: *string}}}
        complete: *boolean
        next: {type: string, description: There if more follow. It keeps to the same ranking.}
    Summary:
      type: object
      required: &summarized [now, epoch_ms, window, latest, changes, rulings, hidings, waiting, calls, troubles, cluster, drill, hub, role, leader, fresh, behind_ms, hubs, holder]
      properties: &summary
        now: {<<: *time, description: By the fleet's clock.}
        epoch_ms: *integer
        window: {type: integer, description: "In epochs, or 0 for every saved report."}
        latest:
          type: object
          nullable: true
          required: [epoch, revision, complete, coverage]
          properties: {epoch: *integer, revision: *integer, complete: *boolean, coverage: {type: string, example: "partial: 388 of 400 cloudlets"}}
        changes: {type: integer, description: The seq of the newest announcement.}
        rulings: {type: integer, description: How many rulings there are.}
        hidings: {type: integer, description: How many times a photo was hidden or shown again.}
        waiting:
          type: array
          description: The rulings on events that the latest ranking does not follow yet.
          items: {type: object, required: [seq, action, by, events, from_epoch], properties: {seq: *integer, action: *string, by: *string, events: *strings, undoes: *integer, from_epoch: *integer}}
        calls: *callCounts
        handlings: {type: integer, description: How many decisions on incidents there are.}
        troubles:
          type: array
          description: What is wrong with any hub or cloudlet, as far as this hub hears of it. Grave ones come first. More kinds may be added.
          items: {type: object, required: [node, kind, grave, text], properties: {node: *string, kind: {type: string, example: disk-full}, grave: {type: boolean, description: "Whether pleas for help may be refused, or calls stuck."}, text: {type: string, description: The effect and the remedy.}}}
        cluster: {type: string, description: The cluster's ID.}
        drill: {type: boolean, description: Whether the cluster's events are an exercise.}
        hub: *string
        role: {type: string, enum: [lone, leader, follower]}
        leader: *string
        fresh: {type: boolean, description: Whether the hub held everything committed in the last 3 s.}
        behind_ms: *maybe
        hubs: {type: object, description: Each hub's URL by its ID., additionalProperties: *string}
        holder: {type: object, description: Whose token asked., required: [name, role], properties: {name: *string, role: *role}}
    Backlog:
      type: object
      required: [epochs, cloudlets]
      properties:
        epochs: {type: integer, description: "The past epochs that wait for a first ranking, or for a revision that counts reports which no ranking has."}
        cloudlets:
          type: array
          description: Those with saved reports that no ranking has counted. One that is still missing may have more than the hubs know of.
          items: {type: object, required: [id, reports, missing], properties: {id: *string, reports: *integer, missing: *boolean}}
    Status:
      type: object
      required: *summarized
      properties:
        <<: *summary
        disk: {type: object, nullable: true, required: [free_bytes, total_bytes], properties: {free_bytes: *integer, total_bytes: *integer}}
        clock_skew_ms: {type: integer, description: How far the machine's clock is ahead of the fleet's.}
        backlog: *backlog
        late_events: {type: integer, description: How many events /v1/late lists.}
        clock_jumps: {type: integer, description: The jumps of the machine's wall clock since the hub started.}
        facts: {type: integer, description: "The changes to the ledger so far. Of two hubs, the one with more has come further."}
        damage: {type: string, description: There while the ledger has damage that no other hub has mended.}
        failure:
          type: object
          description: There for two epochs, or at least a minute, after a step has failed at this hub. Its log has the cause.
          properties: {epoch: *integer, at: {type: string, format: date-time}, effect: {type: string}}
        clock_warning: {type: string, description: There while the wall clock is being ignored.}
        cloudlets:
          type: array
          items:
            type: object
            required: [id, state, backlog_epochs, budget_bytes, link]
            properties:
              id: *string
              state: {type: string, enum: [counted, awaited, retired, revoked, unreachable, late, budget, clock, data-lost]}
              backlog_epochs: {type: integer, description: For how many epochs in a row it has been missing.}
              budget_bytes: *integer
              link:
                type: object
                nullable: true
                description: Null at a hub that does not lead. Sent and received are as the hub sees them.
                required: [up, silent_ms]
                properties:
                  up: *boolean
                  silent_ms: *integer
                  limited: {type: integer, description: The reports of the last ten minutes that met a limit at the cloudlet.}
                  sent_epoch: *integer
                  received_epoch: *integer
                  sent_day: *integer
                  received_day: *integer
                  budget_bytes: *integer
                  daily_bytes: *integer
                  queued: {type: integer, description: The bytes of ranking messages that the cloudlet has not yet acknowledged.}
