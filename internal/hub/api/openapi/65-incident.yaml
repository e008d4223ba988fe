    Incident:
      type: object
      required: [id, title, kind, location, status, owner, ticket, first_ranked, last_epoch, events, version]
      properties:
        id: {type: string, description: Its event's present ID.}
        title: *string
        text: {type: string, description: "That of a responder's report, whose ID starts with R-."}
        pinned: *boolean
        verified: *boolean
        kind: *string
        location: {type: object, nullable: true, properties: {lat: *number, lon: *number}}
        district: *string
        rank: {type: integer, description: "In the latest ranking, or in that of the district `rank_in`."}
        rank_in: *string
        status: *incidentStatus
        owner: {type: string, description: "After a merge it can name several, as in `Engine 4 + Boat 2`."}
        ticket: *ticket
        charges: {type: array, description: "Each owner with its own ticket, if there are several owners.", items: {type: object, required: [owner, ticket], properties: {owner: *string, ticket: *ticket}}}
        first_ranked: {<<: *time, description: "Or when it was pinned or filed, if that was earlier."}
        last_epoch: {type: integer, description: 0 if it was never ranked.}
        events: {type: array, items: *string, description: The ranked events that have been merged into it.}
        version: *integer
        history:
          type: array
          items: {type: object, required: [id, what, events, at], properties: {id: *string, what: {type: string, enum: [ranked, returned, handled, merged, parted, resolve, mark-false, undo, lapsed]}, events: {type: array, items: *string}, status: *incidentStatus, owner: *string, ticket: *ticket, pinned: *boolean, verified: *boolean, restores: *boolean, note: *string, by: *string, at: *time}}
