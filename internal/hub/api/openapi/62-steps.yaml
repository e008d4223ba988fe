    Steps:
      type: object
      required: [rules, steps]
      properties:
        version: {type: integer, description: The version of the computation that made the steps from epoch version_from on.}
        version_from: *integer
        rules: {type: object, description: "Each version of the rules by its name. One with places_of has the places of that version.", additionalProperties: {type: object}}
        steps:
          type: array
          items:
            type: object
            required: [index, epoch, revision, rules, producers, missing]
            properties:
              index: *integer
              type: {type: string, enum: [learn, rank], description: "A learn step decides what the events are, and has no ranking. Steps of the first release have no type."}
              epoch: *integer
              revision: {type: integer, description: 0 for a learn step.}
              rules: *string
              producers: &step_producers
                type: array
                items:
                  type: object
                  required: [id, cut, learn_cut]
                  properties:
                    id: *string
                    budget_bytes: *integer
                    vocabulary: {type: string, description: The version of the rules whose words it read its reports by.}
                    cut: *integer
                    learn_cut: *integer
                    earlier_cuts: *integers
                    older_epoch: *integer
                    censuses:
                      type: array
                      description: Which reports it judged under each resolve or mark-false, and how it read them, unless an earlier step has said.
                      items:
                        type: object
                        required: [ruling]
                        properties:
                          ruling: *integer
                          after: *integer
                          through: *integer
                          frame: *string
                          vocabulary: *string
                          seen_by: *string
                          late: {type: object, description: "How far it has also judged reports that were carried in, and how it read those.", properties: {through: *integer, frame: *string, vocabulary: *string}}
                    last_step: {type: integer, description: The last rank step that counted it.}
                    remembers_from: {type: integer, description: "The first step whose labels it still knows, if it has forgotten earlier ones."}
                    moves_unknown: {type: boolean, description: True if it could not say which reports moved.}
                    labels: {type: string, description: "The event of each of its reports, packed, if the hub counted them while it was away."}
                    excused: {type: boolean, description: "True if it gave a learn step every sample but the last."}
                    hash: {type: string, description: That of the cloudlet's log at the cut.}
                    doubts:
                      type: object
                      description: The reports that later ones may have withdrawn. It bears on photos and texts, and on no score.
                      properties:
                        seqs: *integers
                        through: {type: integer, description: The last report that may have withdrawn one that seqs leaves out.}
                    closed_cuts: {type: object, description: "By the seq of a resolve or mark-false, the last report saved before it.", additionalProperties: *integer}
              missing: *missing
              remembered: {type: object, description: "With an incarnation, the events of lost steps that a witness remembered."}
              prepares: {type: boolean, description: True of a rank step that took the learn step's samples before it counted.}
              second: {type: boolean, description: True of an epoch's second learn step.}
              counts_only: {type: boolean, description: "True of a step that learnt nothing, since learning had failed or a producer had gone."}
              teaching:
                type: object
                description: The cloudlets that a rank step learnt from, if some left while it counted again. Those are in no score.
                properties: {producers: *step_producers, absent: {type: array, items: *string}, lesson: *integer}
              incarnation: {type: object, properties: {epoch: *integer, last_id: *integer, last_change: *integer, kept_epoch: *integer, kept_change: *integer}}
              after_operation: {type: object, description: "On an operation's first step, what the earlier operations have used.", properties: {epoch: *integer, last_id: *integer, last_change: *integer, kept_epoch: *integer, kept_change: *integer}}
              start: {type: object, description: "On the first step of a node that works by itself, the state that it began with."}
              joined: {type: array, items: {type: object}, description: The announcements of where provisional IDs lead.}
