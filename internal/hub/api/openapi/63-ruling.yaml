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
        cloudlets: &sites {type: array, items: {type: object, required: [name, lat, lon], properties: {name: *string, lat: *number, lon: *number, district: *string}}}
        places: *sites
        names: {type: object, description: "The names of the cloudlets that have one, by ID.", additionalProperties: *string}
        basemap: *boolean
        kinds: {type: array, description: The kinds of events and calls that the rules know., items: *string}
    Ruling:
      type: object
      description: >-
        merge, keep-apart, resolve, mark-false and dismiss take `events`. In a merge, the open ID with the highest score survives.
        rename takes `events` and `name`. split takes `events`, and `name` or `lat` and `lon`. add-place takes `name`, `lat`, `lon` and `aliases`.
        add-alias takes `aliases`, and `events` or a place's `name`. mute takes `reporter`, and undo `undoes`.
        A later resolve or mark-false is no repeat, since it closes later reports.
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
        last_change: {type: integer, description: "For dismiss, resolve and mark-false, the newest announcement that the author knew of (`changes` in /v1/status), or 0 for none. By default the hub's newest. A later merge or split of its event makes a closing a 409. Closing an ID that has just been merged away closes only its own reports."}
        seen: {type: integer, writeOnly: true, description: How many rulings the author knew of (`rulings` in /v1/status). A later one on the same subject makes this a 409.}
        seen_incident: {type: integer, writeOnly: true, description: "For resolve, mark-false and an undo that restores one, the `version` of the event's incident that the author read, or 0 if it had none. A later update by a person makes this a 409, as does a merge with an incident that someone has in hand."}
        expires: {<<: *time, writeOnly: true, description: "By the fleet's clock. A ruling that arrives later is a 409."}
    RulesReceipt:
      type: object
      required: [version, from_epoch, changed]
      properties: {version: *string, from_epoch: *integer, changed: *boolean}
