  /v1/rankings/{name}:
    get:
      summary: A ranking, in any format
      x-role: feed
      parameters:
        - &rankingName
          name: name
          in: path
          required: true
          description: '`latest` or an epoch, with an optional ending: `.json`, `.csv`, `.geojson`, `.cap`, `.kml` or `.cot`.'
          schema: {type: string}
          example: latest.csv
        - &revision {name: revision, in: query, description: Needs an epoch. By default the newest., schema: {type: integer, minimum: 1}}
        - {name: download, in: query, allowEmptyValue: true, description: Serve it as a file. CSV gets a byte-order mark., schema: {type: string}}
        - name: kind
          in: query
          description: >-
            With `latest`, any of `kind`, `bbox` and `k` asks the cloudlets for a ranking on demand, which takes a few seconds and a
            commander's token. It is a 503 while 256 others are waiting. This one counts only reports that mention the kind.
          schema: {type: string, example: flood}
        - {name: bbox, in: query, description: "Count only reports in this area: west,south,east,north in degrees. A report lies where its event does, but a wide event is shared out by its pins.", schema: {type: string, example: "-90.1,29.2,-89.8,29.4"}}
        - {name: k, in: query, description: "The length. By default that of the regular ranking, and at most that or 1000, whichever is more.", schema: {type: integer, minimum: 1}}
        - {name: published_at, in: query, description: "Gives again the ranking on demand that this hub gave for the same kind, bbox and k with this published_at, in any format. 404 once it has given 64 others, or restarted.", schema: {type: string, format: date-time}}
        - &geometry {name: geometry, in: query, description: "For GeoJSON: give every feature as a point, so that a GIS sees one layer.", schema: {type: string, enum: [point]}}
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
            application/vnd.google-earth.kml+xml: {}
            text/plain: {}
        "304": &unchanged {description: It still has the ETag given in If-None-Match.}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/districts:
    get:
      summary: The districts, and how each stands in the latest ranking
      x-role: viewer
      parameters: [{name: borders, in: query, allowEmptyValue: true, description: Add each one's border., schema: {type: string}}, {name: district, in: query, description: Only that one., schema: {type: string}}]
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
        - *geometry
      responses: *ranking
  /v1/rankings/stream:
    get:
      summary: Server-sent events
      description: '`status` carries a Summary every second. `ranking` carries the latest Ranking at the start, and whenever it or its photos change. A slow reader skips to the newest.'
      x-role: viewer
      parameters: [{name: lean, in: query, allowEmptyValue: true, description: "The board's own form, which may change: one `status`, then merge patches of it, and each ranking once.", schema: {type: string}}, &oneDistrict {name: district, in: query, description: "Follow this district's ranking. By default the region's, or that of a limited token's first district.", schema: {type: string}}]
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
          content: {application/json: {schema: {type: object, required: [epochs], properties: {epochs: &integers {type: array, items: &integer {type: integer, format: int64}}, former_districts: {type: array, items: {type: string}, description: The IDs of districts that only earlier epochs have.}}}}}
        "304": *unchanged
        default: *error
