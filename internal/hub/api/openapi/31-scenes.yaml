  /v1/scenes:
    get:
      summary: The calls that are not closed, grouped by address or building, the gravest first
      description: A crew gets only the scenes that its name has.
      x-role: viewer
      parameters:
        - {name: show, in: query, description: "Only those that nobody has, those that a team has, or those of them that a commander must look at again. The last are listed by the urgency of the unread messages' own words, then those first that reopen a call that was in danger, and then the newest first. `reopened` gives only those with such a reopening, the newest first.", schema: {type: string, enum: [unowned, owned, news, reopened]}}
        - *callDistrict
        - {name: owner, in: query, description: "Only those of this team. Capitals and spaces do not matter. Never for a viewer or a crew.", schema: *string}
        - {name: households, in: query, description: "How many rows of each scene to give, the gravest first. A page has at most 2,000.", schema: {type: integer, default: 0}}
        - {name: districts, in: query, allowEmptyValue: true, description: Also give each district's counts., schema: *string}
        - *after
        - {name: limit, in: query, description: "A viewer's page has at most 200.", schema: {type: integer, minimum: 1, maximum: 1000, default: 200}}
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/Scenes"}}}}
        "304": *unchanged
        default: *error
  /v1/scenes/{id}:
    parameters: *id
    get:
      summary: One scene, with up to 1,000 of its households, and every scene that may be the same place
      description: The ID of any of its calls leads to it too. A crew gets only its own.
      x-role: viewer
      responses:
        "200": {description: The scene., content: {application/json: {schema: {$ref: "#/components/schemas/Scene"}}}}
        "304": *unchanged
        default: *error
    post:
      summary: One decision or report on the named calls of a scene, each unless it has news
      description: A crew may give a `report`, on its own scenes.
      x-role: commander
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [calls]
              properties:
                calls: *seenCalls
                state: *callState
                owner: *callOwner
                despite: {type: array, items: *string, description: "The other teams at or near the scene that the commander knows of. With any further one, an `owner` gets a 409."}
                ticket: *ticket
                report: &crewReport {type: string, enum: [arrived, rescued, nobody-found], description: "`rescued` closes the calls, but for any with a message that no commander has seen. `nobody-found` opens them, and removes their owner."}
                by: *by
                note: *string
      responses:
        "200": *coverage
        "409":
          description: Nothing was changed, because every call had news, or because these `teams` are there already.
          content: {application/json: {schema: {type: object, required: [error], properties: {error: *string, teams: {type: array, items: *string}}}}}
        default: *error
