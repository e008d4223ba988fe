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
