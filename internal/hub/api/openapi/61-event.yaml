    EventDetails:
      type: object
      description: The numbers are from the last ranking that listed the event, and are left out if none did.
      required: [id, ranked, texts, samples, photos, hidden_photos, lineage]
      properties:
        <<: *event
        merged_into: {type: string, description: The ID that it goes by now. All but id and lineage describe that event.}
        ranked: {type: boolean, description: Whether the latest ranking lists it.}
        epoch: *integer
        revision: *integer
        complete: *boolean
        weight: {type: integer, description: What its kind multiplies its score by.}
        rank_in: &rankIn {type: string, description: "The district that rank is of, if only that ranks the event."}
        texts: *strings
        why_not: &whyNot {$ref: "#/components/schemas/WhyNot"}
        late:
          type: object
          description: There while /v1/late lists the event.
          properties: &late
            epoch: {type: integer, description: "The past epoch in which it scored highest, of those that it entered late."}
            ends_at: *time
            change: {type: integer, description: The seq of the newest announcement that calls it late.}
            announced_at: *time
            shown_live: {type: boolean, description: Whether the latest ranking listed it then or since.}
        samples: &samples
          type: array
          description: The texts with their senders, whom a viewer is not told.
          items: {type: object, required: [text], properties: {text: *string, cloudlet: *string, reporter: *string, received: *time}}
        hidden_photos: *photos
        lineage: *changes
    LateEvent:
      type: object
      description: The numbers are those of its epoch.
      required: [id, title, score, epoch, ends_at, change, announced_at, shown_live, samples, photos]
      properties: {<<: [*event, *late], samples: *samples}
    ShiftEvent:
      type: object
      required: [id, title, first_epoch, last_epoch, best_rank, most_reporters]
      properties: {<<: *description, id: *string, first_epoch: *integer, last_epoch: *integer, best_rank: *integer, most_reporters: *integer, why_not: *whyNot}
    Found:
      type: object
      required: [id, title, live, by]
      properties:
        <<: *description
        id: *string
        rank: {type: integer, description: In the latest ranking. Left out if that does not list it.}
        rank_in: {type: string, description: "The district that the rank is in, if only that district ranks the event."}
        live: {type: boolean, description: False once it has faded from the catalog.}
        closed: {type: string, enum: [resolve, mark-false], description: The action of the ruling that keeps it out of the ranking. Left out if there is none.}
        by: {type: string, enum: [name, place]}
    WhyNot:
      type: object
      description: >-
        Why the latest ranking does not list an event. merged: it went into another. closed, reopening: a ruling resolved it or
        marked it false, or that was just undone. missing, retired: it left when these cloudlets did. muted, withdrawn: it left
        at a mute, or because reporters took their word back or now count for another event. outscored: the ranking is full, and it
        has at most last_score. no-reports: none of its reports is in the window.
      required: [reason]
      properties:
        reason: {type: string, enum: [merged, closed, reopening, missing, retired, muted, withdrawn, outscored, no-reports]}
        into: *string
        ruling: *integer
        action: *string
        by: *string
        cloudlets: *strings
        last_score: *integer
    HistoryPoint:
      type: object
      description: The numbers are null where the event was not ranked.
      required: [epoch, complete, rank, score, reporters]
      properties: {epoch: *integer, complete: *boolean, rank: &maybe {type: integer, nullable: true}, score: *maybe, reporters: *maybe, rank_in: *rankIn}
    Change:
      type: object
      required: [seq, epoch, type]
      properties:
        seq: *integer
        epoch: *integer
        type: {type: string, enum: [merge, split, ruling, rules, late, restore], description: "In a merge or a split, the events in `from` became those in `to`, whose first keeps the ID. `late` events entered the past ranking of `epoch`. After a `restore`, the hubs have an older ledger."}
        from: *strings
        to: *strings
        ruling: *integer
        action: *string
        by: *string
        undoes: {type: integer, description: "In /v1/changes, the ruling that an undo takes back."}
        districts: {<<: *strings, description: "In /v1/changes, the districts of the events that it or its ruling concerns."}
        note: {type: string, description: "Why a ruling was not carried out, no longer holds or holds again; or what a restore lost."}
