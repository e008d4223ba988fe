    Calls:
      type: object
      required: [calls, version, counts, waiting]
      properties:
        version: {type: integer, description: The `since` that gives all later changes. An export has it in the header `Crest-Calls-Version`.}
        gone: {type: array, items: *string, description: "With `since`, the rows that have become part of another, or that have changed and do not fit the filters."}
        calls: {type: array, nullable: true, items: {oneOf: [{$ref: "#/components/schemas/Call"}, *string]}}
        edition: {type: string, description: Stands for these rows.}
        next: {type: string, description: There if more follow.}
        counts: &callCounts
          type: object
          required: [open, flood, acknowledged, calls, version, waiting]
          properties:
            open: *integer
            flood: {type: integer, description: The open rows that only a flooding or muted device has called about.}
            unread: {type: integer, description: "Further open rows, of texts in a language that crest cannot read. Only `kind=unread` lists them."}
            doubtful: {type: integer, description: "Messages that are no call and may be pleas. Only `kind=doubtful` lists them."}
            unfetched: {type: integer, description: "Those of them whose texts are still at their cloudlets."}
            acknowledged: *integer
            closed: {type: integer, description: "Left out for a district's token while the hub counts them, for about 2 s per million after a start or new borders."}
            calls: {type: integer, description: The reports behind all rows.}
            version: {type: integer, description: It rises whenever a row changes.}
            waiting: {type: integer, description: The calls that wait for a link.}
            partial: {type: boolean, description: "There while the node is still reading or sorting some of its calls."}
        waiting: {type: array, items: {type: object, required: [producer, count], properties: {producer: *string, count: *integer}}}
    Call:
      type: object
      description: Its message is the row's first call, with the household's best place and its contact.
      required: [id, state, producer, seq, received, text, location, event, crowd, reporters, calls, updated, cleared, all_clear, flood, version, history]
      properties:
        <<: &message
          <<: &told
            producer: *string
            seq: *integer
            received: *time
            text: *string
            location: &maybeAt {type: object, nullable: true, required: [lat, lon], properties: {lat: *number, lon: *number}}
            precision_m: *integer
            at_cloudlet: {type: boolean, description: The location is only where the sender reported from.}
            reporter: {type: string, description: Never for a viewer.}
          carried_from: {type: string, description: "The cloudlet that the sender reached, if the message was carried to its producer."}
          sender_at: {<<: *maybeAt, description: "Where the sender was, if a listed place in the text has put the call far from there. Never for a viewer."}
          kind: *string
          place: {type: string, description: An address or a name in the text.}
          contact: {type: string, description: Never for a viewer.}
        id: *string
        state: *callState
        event: {type: string, nullable: true, description: The event that it matches.}
        crowd: {type: boolean, description: "These calls are about that event's own scene, and not a household in or near it."}
        reporters: *integer
        calls: {type: integer, description: It is 0 in a row that shows a later place or contact which may be of another household.}
        updated: *time
        cleared: {type: integer, description: The reporters whose last word is that there is no danger.}
        all_clear: {type: boolean, description: All of them have said so. It stays until it is closed.}
        flood: *boolean
        real: {type: boolean, description: "In a drill: its sender has no part in the exercise."}
        provisional: {type: boolean, description: A node shows it by itself.}
        decided_elsewhere: {type: boolean, description: "Someone has acted on it, and this cloudlet has heard no more."}
        conflict: {type: boolean, description: "Decisions from the two sides of a cut are at odds, and nobody has decided since."}
        urgency: {type: integer, description: The points for its plight and its wait.}
        reasons: {type: array, items: *string, description: What those points are for.}
        people: *integer
        water_cm: *integer
        plea_chance: {type: integer, description: "From 1 to 9: how likely a doubtful message is to be a plea."}
        has_photos: {type: boolean, description: A message came with photos. The form can also add some later.}
        owner: *callOwner
        ticket: *ticket
        latest_text: {type: string, description: "The newest that anyone has said, or empty if that is `text` or a withdrawal."}
        same_sender: {type: array, items: *string, description: The other rows that the same device has last called about. Never for a viewer.}
        follows: {type: string, description: "In a row that began without a call, the row of the call that the same device had made."}
        moved: {type: integer, description: "How many of the `version` messages and decisions have since gone to another row, because a message came late. The history has the rest."}
        sender_calls:
          type: object
          description: In a row by itself, what a decision with `sender` would cover. Never for a viewer.
          required: [not_closed, seen_all]
          properties: {not_closed: *integer, seen_all: *integer}
        outcome:
          type: object
          description: In the reply to a decision, how many rows got another state, how many were left because they had news, and its `undo`.
          required: [changed, left, undo]
          properties: {changed: *integer, left: *integer, undo: *integer, mirrored: *decisionMirrored}
        decision: &callDecision {type: object, required: [state, by, at], properties: {<<: *act, state: *callState, owner: *callOwner, ticket: *ticket, answer: *callAnswer, report: *crewReport, undo: {type: boolean, description: It took an earlier decision back.}, only_note: {type: boolean, description: It decided nothing.}, site: {type: string, description: The node at which it was made while that worked by itself.}}}
        version: {type: integer, description: The length of its history.}
        version_of: {type: integer, description: "After a restore, or at a node that works by itself, the history that `version` counts in."}
        history:
          type: array
          description: Its newest messages and decisions, newest first. It reaches back to the oldest of a household's last 50 messages that no commander has seen.
          items:
            type: object
            properties:
              <<: *message
              says: {type: string, enum: [danger, all-clear, taken-back, corrected, follow-up]}
              corrects: {type: boolean, description: This follow-up replaces an earlier message.}
              filed_elsewhere: {type: boolean, description: "It belongs to another row of its device, and may be about this household too."}
              replaced: {type: boolean, description: "Its sender has since corrected it, or taken it back."}
              more: {type: integer, description: The calls that travelled with it only as a number.}
              decision: *callDecision
