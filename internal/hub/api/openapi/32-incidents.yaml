  /v1/incidents:
    get:
      summary: Each event that was ranked or pinned and each responder's report, until a person closes it; pinned ones first, then the last ranked
      x-role: viewer
      parameters:
        - {name: status, in: query, description: "Statuses with commas between, or `all`. By default all but `closed`.", schema: *string}
        - {name: ranked, in: query, description: "Only those in the latest ranking of the whole region, or those that are neither pinned nor in any latest ranking.", schema: {type: string, enum: [top, earlier]}}
        - {name: district, in: query, description: Only those whose home it is., schema: *string}
        - {name: regional, in: query, allowEmptyValue: true, description: "Leave out those that only their districts have ever ranked, unless they are pinned.", schema: *string}
        - {name: taken, in: query, allowEmptyValue: true, description: "Leave out the open ones that have no owner.", schema: *string}
        - {name: limit, in: query, description: "By default 2,000, and at most 10,000.", schema: *integer}
        - {name: after, in: query, description: "The `next` of the page before. An incident that is pinned, unpinned or ranked anew between two pages can come twice.", schema: *string}
        - {name: pinned, in: query, allowEmptyValue: true, description: "Only the pinned ones, or with `false` only the others.", schema: *string}
      responses:
        "200": {description: "The incidents, without their histories.", content: {application/json: {schema: {type: object, required: [incidents, total], properties: {incidents: {type: array, items: {$ref: "#/components/schemas/Incident"}}, total: *integer, next: *string}}}}}
        "304": *unchanged
        default: *error
    post:
      summary: File a responder's report, as a pinned incident that is in no score
      x-role: responder
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [text]
              properties:
                id: {type: string, description: "The sender's own name for it, so that a retry counts once. With another text or location it is a 409."}
                text: *string
                location: {type: object, nullable: true, required: [lat, lon], properties: {lat: {type: number}, lon: {type: number}}}
                by: *by
      responses:
        "201": &anIncident {description: The incident., content: {application/json: {schema: {$ref: "#/components/schemas/Incident"}}}}
        "200": *anIncident
        default: *error
  /v1/incidents/{id}:
    parameters: *id
    get:
      summary: The incident that an event is a part of, with its history
      x-role: viewer
      responses:
        "200": *anIncident
        "304": *unchanged
        default: *error
    post:
      summary: Set an incident's status, owner or ticket, pin or verify it, or add a note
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
                pinned: {type: boolean, description: Pinning also takes a known event that was never ranked.}
                verified: {type: boolean}
                restores: {type: boolean, description: "Undoes the last change of owner or ticket, so that each part of a merged incident has its own again. Give `seen`, and the earlier `owner` or `ticket` for the history."}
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
