package train

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"crest/internal/step/sense"
)

// munroKinds gives the kinds that each label of the disaster response messages may
// stand for. The first is the one taught.
var munroKinds = map[string][]string{
	"search_and_rescue": {"rescue"}, "medical_help": {"medical", "disease"}, "water": {"water"}, "food": {"food"},
	"shelter": {"shelter"}, "buildings": {"building", "collapse"}, "transport": {"road", "bridge"}, "electricity": {"power"},
	"floods": {"flood"}, "fire": {"fire"},
}

// Public returns the training part of the public data in dir, which
// step/sense/CREDITS.md lists.
func Public(dir string) (messages []Message, err error) {
	rows, err := readTable(filepath.Join(dir, "messages/disaster_response_training.csv"))
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		if row["genre"] == "direct" && partOfMessage(row["message"]) != Taught {
			continue
		}
		m := munroMessage(row)
		if messages = append(messages, m); isTranslated(row) {
			m.Text, m.Language = row["original"], unknownLanguage
			messages = append(messages, m)
		}
	}
	if rows, err = readTable(filepath.Join(dir, "incidents/sandiego_get_it_done_2021.csv")); err != nil {
		return nil, err
	}
	// These teach that a trouble need not be of any kind that the model knows.
	for i, row := range rows {
		if text := row["public_description"]; text != "" && i%3 == 0 {
			messages = append(messages, Message{Text: text, Stance: Trouble, Maybe: anyKind})
		}
	}
	for _, disaster := range taughtDisasters {
		if rows, err = readTable(filepath.Join(dir, "messages/crisislex", disaster+"-tweets_labeled.csv")); err != nil {
			return nil, err
		}
		for _, row := range rows {
			messages = append(messages, tweetMessage(row))
		}
	}
	if rows, err = readTable(filepath.Join(dir, "messages/crisislex_more_events.csv")); err != nil {
		return nil, err
	}
	for _, row := range rows {
		if m := tweetMessage(row); slices.Contains(moreDisasters, row["event"]) && m.Stance != Unlabelled {
			messages = append(messages, m)
		}
	}
	if rows, err = readTable(filepath.Join(dir, "messages/crisislex_on_topic.csv")); err != nil {
		return nil, err
	}
	for _, row := range rows {
		if row["label"] == "off-topic" && row["event"] != untaughtChatter {
			messages = append(messages, Message{Text: row["tweet"], Stance: Chatter, Maybe: anyKind, OffTopic: true})
		}
	}
	floods, err := floodTweets(dir, Taught)
	return append(messages, floods...), err
}

// unknownLanguage is that of a public message's original. Most are in Haitian Creole or French.
const unknownLanguage = "?"

// mixedLanguages is that of a text which may mix English with a language that has no glossary.
const mixedLanguages = "+"

// isTranslated is false where the translator wrote a note in place of the message.
func isTranslated(row map[string]string) bool {
	english := strings.ToLower(row["message"])
	return row["original"] != "" && row["original"] != row["message"] && !strings.Contains(english, "note") && !strings.Contains(english, "translat")
}

func tweetMessage(row map[string]string) Message {
	stance := tweetStances[row["Information Type"]]
	switch text := row["Tweet Text"]; {
	case row["Informativeness"] == "Not related":
		stance = Chatter
	case row["Information Type"] == "Donations and volunteering" && !needs.MatchString(text):
		stance = Offer
	}
	return Message{Text: row["Tweet Text"], Stance: stance, Maybe: anyKind, MaybeDanger: stance == Trouble || stance == Unlabelled, OffTopic: row["Informativeness"] == "Not related"}
}

// moreDisasters are those of the further file whose tweets are in English.
var moreDisasters = []string{"2013_Glasgow_helicopter_crash", "2013_LA_airport_shootings", "2013_Boston_bombings", "2013_NY_train_crash", "2013_Singapore_haze"}

// untaughtChatter is held out, as are that disaster's other tweets.
const untaughtChatter = "2013_Alberta_Floods"

// taughtDisasters are half of those in CrisisLex. Their tweets teach no kinds.
var taughtDisasters = []string{
	"2012_Colorado_wildfires", "2012_Costa_Rica_earthquake", "2013_Colorado_floods", "2013_Savar_building_collapse", "2013_West_Texas_explosion",
	"2012_Venezuela_refinery",
}

// needs tells the tweets that ask for supplies from those that raise money or offer help.
var needs = regexp.MustCompile(`(?i)need|necesit|urgent`)

var tweetStances = map[string]Stance{"Sympathy and support": Chatter, "Affected individuals": Trouble, "Infrastructure and utilities": Trouble}

// looseLabels are on many messages from the public that say nothing of the sort.
var looseLabels = []string{"transport", "floods", "fire", "search_and_rescue"}

// munroMessage trusts the set's labels only where they fit the texts.
func munroMessage(row map[string]string) Message {
	m := Message{Text: row["message"], Maybe: anyKind, MaybeDanger: row["search_and_rescue"] == "1" || row["medical_help"] == "1" || row["missing_people"] == "1"}
	for label, kinds := range munroKinds {
		switch set := sense.SetOf(kinds...); {
		case row[label] != "1":
			m.Maybe &^= set
		case row["genre"] != "direct" || !slices.Contains(looseLabels, label):
			m.Kinds |= sense.SetOf(kinds[0])
		default:
			m.IfStated |= set
		}
	}
	if row["medical_products"] == "1" {
		m.Maybe |= sense.SetOf("medical")
	}
	switch {
	case row["genre"] != "direct":
		m.MaybeDanger, m.Edited = true, true
		return m
	case row["request"] == "1" && (m.Kinds != 0 || !asksForNews(m.Text)):
		m.Stance = Trouble
	case row["request"] != "1" && row["direct_report"] != "1" && row["aid_related"] != "1" && asksForNews(m.Text):
		m.Stance = Question
	}
	return withPleaLabel(m, row["message"])
}

func asksForNews(text string) bool {
	text = strings.ToLower(text)
	return strings.Contains(text, "?") || strings.Contains(text, "inform") || strings.Contains(text, "to know")
}

// Munro returns the messages and news lines in one split of the held-out file, with the ten
// labels that stand for kinds. The column is "message" for their English, or "original".
func Munro(dir, split, column string) (texts []string, labels [][]sense.Set, err error) {
	rows, err := readTable(filepath.Join(dir, "messages/disaster_response_messages.csv"))
	for _, row := range rows {
		if row["split"] != split || column == "original" && !isTranslated(row) {
			continue
		}
		var has []sense.Set
		for label, kinds := range munroKinds {
			if row[label] == "1" {
				has = append(has, sense.SetOf(kinds...))
			}
		}
		texts, labels = append(texts, row[column]), append(labels, has)
	}
	return texts, labels, err
}

// Tweets returns the held-out tweets of one flood that report nothing, by their label.
func Tweets(dir string) (map[string][]Message, error) {
	labelled, err := readTable(filepath.Join(dir, "messages/crisislex/2013_Alberta_floods-tweets_labeled.csv"))
	if err != nil {
		return nil, err
	}
	sets := map[string][]Message{}
	for _, row := range labelled {
		if sort := row["Information Type"]; sort == "Sympathy and support" || sort == "Donations and volunteering" {
			sets[sort] = append(sets[sort], Message{Text: row["Tweet Text"], Stance: Chatter})
		}
	}
	all, err := readTable(filepath.Join(dir, "messages/crisislex_on_topic.csv"))
	for _, row := range all {
		if row["event"] == untaughtChatter && row["label"] == "off-topic" {
			sets["Off the topic"] = append(sets["Off the topic"], Message{Text: row["tweet"], Stance: Chatter})
		}
	}
	return sets, err
}

func readTable(path string) (table []map[string]string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for i := 1; i < len(rows); i++ {
		cells := map[string]string{}
		for j, column := range rows[0] {
			cells[strings.TrimSpace(column)] = rows[i][j]
		}
		table = append(table, cells)
	}
	return table, nil
}
