// Package jsonfile reads JSON files that people edit, and says where one is wrong.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
)

// Trim drops the byte-order mark that some editors write.
func Trim(data []byte) []byte { return bytes.TrimPrefix(data, []byte("\ufeff")) }

// Decode fills v from the content of the file at path. An error starts with the path and the line.
func Decode(path string, data []byte, v any) error {
	data = Trim(data)
	lineAt := func(offset int64) int { return 1 + bytes.Count(data[:min(offset, int64(len(data)))], []byte("\n")) }
	err := json.Unmarshal(data, v)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("%s:%d: %w; look for a missing or extra comma, quote or bracket", path, lineAt(syntax.Offset), err)
	}
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		what := "the file"
		if wrong.Field != "" {
			what = strconv.Quote(wrong.Field[strings.LastIndex(wrong.Field, ".")+1:])
		}
		return fmt.Errorf("%s:%d: %s cannot be a JSON %s; give %s", path, lineAt(wrong.Offset), what, wrong.Value, describeType(wrong.Type))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func describeType(t reflect.Type) string {
	switch t.Kind() {
	case reflect.Int, reflect.Int64:
		return "a whole number, without quotes"
	case reflect.Float64:
		return "a number, without quotes"
	case reflect.Bool:
		return "true or false"
	case reflect.Slice:
		return "a list in [ ]"
	case reflect.Struct, reflect.Map:
		return "an object in { }"
	}
	return "text in quotes"
}

// Fields returns the types of a struct's fields by their JSON names.
func Fields(t reflect.Type) map[string]reflect.Type {
	fields := map[string]reflect.Type{}
	if t != nil && t.Kind() == reflect.Struct {
		for _, field := range reflect.VisibleFields(t) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" && name != "-" {
				fields[name] = field.Type
			}
		}
	}
	return fields
}
