    Scenes:
      type: object
      required: [scenes, counts]
      properties:
        scenes: {type: array, items: {$ref: "#/components/schemas/Scene"}}
        counts: &sceneCounts
          type: object
          description: Of the districts that were asked for, whatever is shown.
          required: [scenes, unowned, news, calls]
          properties:
            scenes: *integer
            unowned: *integer
            news: *integer
            calls: *integer
            waiting_since: {type: string, format: date-time, description: The oldest call of a scene that nobody has.}
            gravest: {type: string, description: The most urgent scene that nobody has.}
            urgency: {type: integer, description: That scene's.}
        districts: {type: object, additionalProperties: *sceneCounts}
        next: {type: string, description: There if more follow.}
        partial: {type: boolean, description: "There while the node is still sorting its calls, or if it has left out the least urgent of over 200,000. It leaves out none of a scene with a team."}
        crew:
          type: object
          description: Only for a crew, which cannot read the status.
          properties: {name: *string, hub: *string, hubs: {type: object, nullable: true, additionalProperties: *string}, fresh: *boolean, provisional: *boolean, drill: *boolean}
    Scene:
      type: object
      description: Its words and its urgency are those of its gravest call, and its place is that of its best placed one. Its `reasons` and `people` are the gravest that any call gives, but for a viewer.
      required: [id, title, text, location, producer, urgency, reasons, received, state, owner, news, calls]
      properties:
        id: {type: string, description: "It is made from the ID of its oldest call, so it changes when that is closed. The old one still leads to the scene at that address."}
        title: *string
        text: *string
        place: *string
        location: *maybeAt
        precision_m: *integer
        at_cloudlet: *boolean
        sender_at: *maybeAt
        producer: *string
        district: *string
        urgency: *integer
        reasons: {type: array, items: *string}
        people: *integer
        received: {type: string, format: date-time, description: Of its oldest call.}
        state: {type: string, enum: [open, acknowledged], description: It is open while any of its calls is.}
        owner: {type: string, description: "The owner of its calls, or empty if none has one."}
        teams: {type: array, items: *string, description: "There if its calls have different owners, or if the two sides of a cut have each sent a team."}
        report: *crewReport
        news: {type: boolean, description: "It has an owner, and several teams or some `unread` calls."}
        said:
          type: object
          description: "With `news`, the gravest message that no commander has seen, or the newest among equals. Its `urgency` and `reasons` go only by its call's unread messages, or by the whole call if they have reopened it. A viewer gets no text."
          required: [text, received, urgency, reasons]
          properties: {text: *string, received: {type: string, format: date-time}, urgency: *integer, reasons: {type: array, items: *string}}
        calls: {type: array, items: *string, description: The gravest first.}
        real: {type: boolean, description: "In a drill: one of its calls is no part of the exercise."}
        unplaced: {type: array, items: *string, description: "Those of its calls that give no place. Their device has also called about this one."}
        unread: {type: array, items: *string, description: "With an owner, those of its calls that have a message, a conflict or a crew's report which no commander has seen."}
        households: {type: array, items: {$ref: "#/components/schemas/Call"}}
        crews: {type: array, items: *string, description: "In a scene by itself, the names of the crews' tokens that could see it. Never for a viewer or a crew."}
        nearby:
          type: array
          description: Scenes that may be the same place, and after the first 20 only those of a further team. A list gives only those with an owner, and one that the token may not read has only that. Never for a viewer.
          items: {type: object, required: [owner], properties: {id: *string, title: *string, owner: *string, distance_m: *integer}}
