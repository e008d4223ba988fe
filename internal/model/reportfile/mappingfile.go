package reportfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// String returns the mapping as a file that ParseMapping reads, with a note on how to edit it.
func (m *Mapping) String() string {
	var head strings.Builder
	head.WriteString("# How crest reads the file. Edit it, and give it to crest import, rank or read with --mapping.\n# A column is read as one of these, which docs/import.md describes:")
	for roles := range slices.Chunk(usualRoles, 14) {
		head.WriteString("\n#   " + listed(roles))
	}
	return head.String() + "\n" + m.body()
}

func (m *Mapping) body() string {
	top := &yaml.Node{Kind: yaml.MappingNode}
	for _, s := range m.settings() {
		if *s.value != "" {
			put(top, s.name, scalar(*s.value), "")
		}
	}
	columns, known := &yaml.Node{Kind: yaml.MappingNode}, map[string]*yaml.Node{}
	for _, c := range m.Columns {
		switch first := known[c.Name]; {
		case first == nil:
			known[c.Name] = c.node()
			put(columns, c.Name, known[c.Name], c.Note)
		case first.Kind == yaml.SequenceNode:
			first.Content = append(first.Content, c.node())
		default:
			item := *first
			*first = yaml.Node{Kind: yaml.SequenceNode, Style: yaml.FlowStyle, Content: []*yaml.Node{&item, c.node()}, LineComment: item.LineComment}
			item.LineComment = ""
		}
	}
	put(top, "columns", columns, "")
	for _, list := range m.verdicts() {
		node := &yaml.Node{Kind: yaml.MappingNode}
		for _, v := range *list.all {
			put(node, v.Text, scalar(v.Is), v.Note)
		}
		if len(*list.all) > 0 {
			put(top, list.name, node, "")
		}
	}
	var text strings.Builder
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	_ = encoder.Encode(top) // Strings always encode.
	return text.String()
}

func scalar(text string) *yaml.Node {
	node := &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: text}
	if text == Undecided || text == "<<" || strings.ContainsAny(text, "\n\r\u0085\u2028\u2029") {
		node.Style = yaml.DoubleQuotedStyle
	}
	return node
}

// put adds an entry. Its note must be one line, as it is if it quotes what it takes from a file.
func put(to *yaml.Node, key string, value *yaml.Node, note string) {
	value.LineComment = note
	to.Content = append(to.Content, scalar(key), value)
}

// node is the role alone, unless there are options.
func (c Column) node() *yaml.Node {
	var node yaml.Node
	_ = node.Encode(struct { // Strings always encode.
		Column Column `yaml:",flow"`
	}{c})
	if options := node.Content[1]; len(options.Content) > 2 {
		return options
	}
	return scalar(string(c.As))
}

type setting struct {
	name  string
	value *string
}

func (m *Mapping) settings() []setting {
	return []setting{{"sheet", &m.Sheet}, {"dates", &m.Dates}, {"zone", &m.Zone}, {"order", &m.Order}}
}

type verdictList struct {
	name    string
	all     *[]Verdict
	choices []string
}

func (m *Mapping) verdicts() []verdictList {
	return []verdictList{{"marks", &m.Marks, []string{Ditto, Words}}, {"rows", &m.Rows, []string{Skip, Report, Ditto}}}
}

// ParseMapping reads a mapping's file. It refuses whatever it does not know, and names the line.
func ParseMapping(data []byte) (*Mapping, error) {
	var document yaml.Node
	if err := yaml.Unmarshal(data, &document); err != nil {
		return nil, fmt.Errorf("%w: put a name or a cell in quotes if it has a colon or a #", err)
	}
	m := &Mapping{}
	for _, top := range document.Content {
		if err := eachEntry(top, m.readEntry); err != nil {
			return nil, err
		}
	}
	if len(m.Columns) == 0 {
		return nil, errors.New("it lists no columns: make one with crest import FILE --print-mapping")
	}
	_, err := Options{}.with(m).calendar()
	return m, err
}

// lineError is one that names its line already.
type lineError struct{ error }

// eachEntry refuses a node that is no list of different names, each with a value.
func eachEntry(node *yaml.Node, each func(name string, value *yaml.Node) error) error {
	if node.Kind != yaml.MappingNode && node.Tag != "!!null" {
		return lineError{fmt.Errorf("line %d: write a name, a colon and its value on each line", node.Line)}
	}
	seen := map[string]bool{}
	for pair := range slices.Chunk(node.Content, 2) {
		key, err := pair[0], errors.New("the name is given twice, or is no text")
		if key.Kind == yaml.ScalarNode && len(pair) == 2 && !seen[key.Value] {
			seen[key.Value], err = true, each(key.Value, pair[1])
		}
		if errors.As(err, &lineError{}) {
			return err
		} else if err != nil {
			return lineError{fmt.Errorf("line %d: %.80q: %w", key.Line, key.Value, err)}
		}
	}
	return nil
}

func (m *Mapping) readEntry(name string, value *yaml.Node) error {
	if name == "columns" {
		return eachEntry(value, m.readColumn)
	}
	for _, s := range m.settings() {
		if s.name == name {
			return value.Decode(s.value)
		}
	}
	for _, list := range m.verdicts() {
		if list.name != name {
			continue
		}
		return eachEntry(value, func(text string, is *yaml.Node) error {
			if is.Kind != yaml.ScalarNode || is.Value != Undecided && !slices.Contains(list.choices, is.Value) {
				return fmt.Errorf("write %s", strings.Join(list.choices, " or "))
			}
			*list.all = append(*list.all, Verdict{Text: text, Is: is.Value})
			return nil
		})
	}
	return errors.New("a mapping has only sheet, dates, zone, order, columns, marks and rows")
}

var columnOptions = strings.Fields("as fallback exact accounts names gives negative lon-first unit zone says incoming outgoing values")

func (m *Mapping) readColumn(name string, value *yaml.Node) error {
	uses := []*yaml.Node{value}
	if value.Kind == yaml.SequenceNode && len(value.Content) > 0 {
		uses = value.Content
	}
	for _, use := range uses {
		c, err := Column{Name: name, As: Role(use.Value)}, error(nil)
		if use.Kind != yaml.ScalarNode {
			err = cmp.Or(eachEntry(use, checkOption), use.Decode(&c))
		}
		if err = cmp.Or(err, c.check()); err != nil {
			return err
		}
		m.Columns = append(m.Columns, c)
	}
	return nil
}

func checkOption(name string, _ *yaml.Node) error {
	if !slices.Contains(columnOptions, name) {
		return fmt.Errorf("a column has only %s", listed(columnOptions))
	}
	return nil
}
