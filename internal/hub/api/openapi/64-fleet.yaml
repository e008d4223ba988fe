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
      properties: {name: *string, role: *role, districts: *districts, created: &anAct {$ref: "#/components/schemas/Act"}, revoked: *anAct}
    Enrolment:
      type: object
      required: [id, public_key, kbps]
      properties:
        <<: &enrolled {id: *string, name: *string, public_key: *string, kbps: *number, budget_bytes: *integer, daily_bytes: *integer}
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
        replaced_keys: {type: array, items: *string, description: The others that it has had since it was last revoked. They still sign bundles.}
        location: *location
        terms: {type: array, items: {type: object, required: [from_epoch], properties: {from_epoch: *integer, until_epoch: *integer}}}
        enrolled: *anAct
        retired: *anAct
        amended:
          type: object
          description: The last change since it got its key.
          properties:
            <<: *act
            serial: *integer
            pending: {type: boolean, description: The cloudlet has yet to say that the change is in force.}
            site: {type: object, description: Where it is to move to., properties: {lat_e5: *integer, lon_e5: *integer}}
            former_budget_bytes: {type: integer, description: What it may be spending meanwhile.}
            keyed: *integer
            pinned: {type: string, description: "The only addresses of hubs that it dials, with commas between them."}
        health:
          type: object
          description: What it last told the hub that leads now.
          required: [at, version, disk_free_mb, errors, troubles]
          properties:
            at: *time
            version: *string
            disk_free_mb: *integer
            mirror: {type: string, description: "Its mirror's state, if it has one."}
            errors: {type: integer, description: How many different warnings and errors it had logged within an hour.}
            troubles: *strings
            position: *location
        revoked: *boolean
        mirrored: {type: boolean, description: There if it had a mirror when it was last counted.}
    Enrolled:
      type: object
      required: [cloudlet, hub_keys, dial, rules]
      properties: {cloudlet: {$ref: "#/components/schemas/Member"}, hub_keys: *strings, dial: *strings, form: *string, release_key: *string, cluster: *string, rules: {type: object}}
