  /v1/events:
    get:
      summary: Every event that was ranked since an epoch, by its best rank
      x-role: viewer
      parameters: [{name: since, in: query, description: The first epoch. At most 2016 published epochs may follow., schema: {type: integer, minimum: 0}}, {name: district, in: query, description: Go by that district's rankings., schema: {type: string}},
        &eventLimit {name: limit, in: query, description: Give only so many. By default all., schema: {type: integer, minimum: 1, maximum: 10000}},
        {name: left, in: query, allowEmptyValue: true, description: "Only those that the latest ranking lacks, each with only the title, kind and place that its incident has.", schema: {type: string}}]
      responses:
        "200":
          description: The events.
          content: {application/json: {schema: {type: object, required: [events], properties: {total: *integer, events: {type: array, items: {$ref: "#/components/schemas/ShiftEvent"}}}}}}
        "304": *unchanged
        default: *error
  /v1/search:
    get:
      summary: The known events that go by a name, or lie near a place
      x-role: viewer
      parameters: [{name: q, in: query, required: true, description: "Words of a title, name, place or kind; a position; or an ID.", schema: {type: string, maxLength: 200}}]
      responses:
        "200":
          description: At most 50 of the total, live or faded. Near is within 2 km. Names come before places, and ranked events first.
          content: {application/json: {schema: {type: object, required: [events, total], properties: {total: *integer, events: {type: array, items: {$ref: "#/components/schemas/Found"}}}}}}
        "304": *unchanged
        default: *error
  /v1/turnover:
    get:
      summary: How many calls began, and how many were closed, since a time
      x-role: viewer
      parameters: [{name: since, in: query, description: By default the start., schema: {type: string, format: date-time}, example: "2027-01-05T06:00:00Z"}, {name: district, in: query, description: Only those whose home it is., schema: {type: string}}]
      responses:
        "200":
          description: A call that is open again does not count as closed.
          content: {application/json: {schema: {type: object, required: [opened, closed], properties: {opened: *integer, closed: *integer, partial: {type: boolean, description: There while the node is still sorting its calls.}}}}}
        "304": *unchanged
        default: *error
  /v1/late:
    get:
      summary: The events that were announced as late, until a commander dismisses or closes them
      x-role: viewer
      parameters: [{name: district, in: query, description: Only those whose home it is., schema: {type: string}}, *eventLimit]
      responses:
        "200":
          description: The heaviest first. A limit leaves out first those that the live ranking has shown.
          content: {application/json: {schema: {type: object, required: [events], properties: {total: *integer, events: {type: array, items: {$ref: "#/components/schemas/LateEvent"}}}}}}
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
      parameters:
        - {name: after, in: query, description: "The last seq that the reader has seen. The numbers skip only after a restore, or for a district's token.", schema: {type: integer, minimum: 0}}
        - {name: since, in: query, description: Only those from the first of this epoch or a later one., schema: {type: integer, minimum: 0}}
        - {name: until, in: query, description: Only those before the first of a later epoch., schema: {type: integer, minimum: 0}}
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

