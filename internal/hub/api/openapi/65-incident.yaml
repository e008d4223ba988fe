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
