    SentReport:
      type: object
      description: It needs text, a tag, a photo, `danger` or `withdraws`. Any field may be absent, null or empty.
      properties:
        id: {type: string, nullable: true, description: At most 512 bytes. Within an operation the same reporter and id get the same receipt.}
        reporter: {type: string, nullable: true, description: At most 512 bytes. Names one device in the whole fleet.}
        time: {type: string, nullable: true, description: "The phone's claim, in at most 128 bytes, which decides nothing."}
        text: {type: string, nullable: true, description: At most 32 KiB.}
        tags: {type: array, nullable: true, maxItems: 100, items: *string, description: Each has at most 256 bytes.}
        location: &sentPosition {type: object, nullable: true, properties: {lat: {type: number}, lon: {type: number}, accuracy_m: {type: number}}}
        photo_location: {<<: *sentPosition, description: By default the first photo's GPS tags.}
        place: {type: string, nullable: true, description: "An address, name or position, in at most 4 KiB."}
        landmark: {type: object, nullable: true, properties: {name: *string, lat: {type: number}, lon: {type: number}}}
        contact: {type: string, nullable: true, description: "How to reach the sender, in at most 4 KiB."}
        people: {type: integer, nullable: true, minimum: 0, maximum: 99999}
        water_cm: {type: integer, nullable: true, minimum: 0, maximum: 5000}
        danger: {type: boolean, nullable: true, description: A life is in danger. This always makes a call.}
        no_danger: {type: boolean, nullable: true, description: The sender says that none is.}
        here: {type: boolean, nullable: true, description: The event is at the cloudlet.}
        relayed: {type: boolean, nullable: true, description: The sender is elsewhere.}
        corrects_id: {type: string, nullable: true, description: The id of this reporter's earlier report that it replaces at any cloudlet. The newest version stands in any order of arrival.}
        corrects_origin: {type: string, nullable: true, description: Or that report's origin. Use this if devices share a reporter and ids.}
        corrects: {type: integer, nullable: true, description: Or its seq at this cloudlet.}
        withdraws: {type: boolean, nullable: true, description: It only takes that report back.}
    Receipt:
      type: object
      required: [producer, origin]
      properties:
        producer: *string
        seq: *integer
        origin: {type: string, description: "Names the report for ever, also in copies, whereas a merge with a mirror's log can change its seq."}
        code: {type: string, description: For /v1/receipts at this cloudlet.}
        mirrored: {type: boolean}
        held: {type: boolean}
        target: {type: string, enum: [elsewhere], description: This cloudlet lacks the report that it corrects. Both count until the hubs find that.}
        warnings: {type: array, items: *string}
        ask: {type: string, description: "A question for the sender of a possible plea. Send the answer as a correction, with danger or no_danger."}
    ReceiptProgress:
      type: object
      required: [call, left, seen, answers]
      properties:
        call: {type: boolean}
        left: {type: boolean, description: The hubs have it.}
        seen: {type: boolean, description: A commander has acted on it.}
        answers: {type: array, items: {type: object, required: [text, at], properties: {text: *string, at: {type: string, format: date-time}}}}
    Webhook:
      type: object
      required: [name, role, url, created, waiting, delivered, expired]
      properties:
        name: *string
        role: *webhookRole
        districts: *districts
        url: {type: string, description: Without any password.}
        secret: *string
        created: {type: object, required: [by, at], properties: {by: *string, note: *string, at: {type: string, format: date-time}}}
        waiting: *integer
        waiting_since: {type: string, format: date-time}
        delivered: *integer
        expired: {type: integer, description: Pushes that were dropped after waiting for three days.}
        failure: {type: string, description: Why the receiver began to fail.}
