    Reports:
      type: object
      required: [event, epoch, revision, total, reports, places, missing, complete]
      properties:
        event: *string
        epoch: *integer
        revision: *integer
        total: {type: integer, description: The event's reports at the cloudlets that answered.}
        reports: {type: array, items: {type: object, required: [producer, seq, received, text, location, danger], properties: {<<: *told, tags: *strings, danger: *boolean, places: *strings, shortened: {type: boolean, description: The whole report was too long for its link.}}}}
        elsewhere: {type: integer, description: The reports that this page leaves out because they lie outside the token's districts.}
        places:
          type: array
          description: The places and addresses that this page's reports name.
          items: {type: object, required: [name, address, reports, location], properties: {name: *string, address: *boolean, reports: *integer, location: *maybeAt}}
        missing: {type: array, items: {type: object, required: [id, reason], properties: {id: *string, reason: *string}}}
        complete: *boolean
        next: {type: string, description: There if more follow. It keeps to the same ranking.}
