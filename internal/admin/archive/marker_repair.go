package archive

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

// The loss of a file with only a time marker leaves no gap between cursors, so a Writer remembers those files.

// formatMarker identifies a marker, whichever file has it.
func formatMarker(marker cut) string { return file{cut: marker}.getName() }

func (w *Writer) recordMarkerFile(f file) {
	if f.after == f.cursor && f.hasTimes() && !f.isVersion1 {
		w.markerFiles.Store(formatMarker(f.cut), f.cut)
	}
}

// listMarkers returns those of recordMarkerFile, by formatMarker.
func (w *Writer) listMarkers() map[string]cut {
	markers := map[string]cut{}
	for name, marker := range w.markerFiles.Range {
		markers[name.(string)] = marker.(cut)
	}
	return markers
}

// repairMarkers stores those of markers again that changes, a later listing, lacks. Expiry deletes the files before firstFull.
func (w *Writer) repairMarkers(ctx context.Context, markers map[string]cut, firstFull file, changes []file) error {
	for _, f := range changes {
		w.recordMarkerFile(f)
		delete(markers, formatMarker(f.cut))
	}
	for name, marker := range markers {
		if marker.cursor < firstFull.cursor {
			w.markerFiles.Delete(name)
			continue
		}
		if err := w.newCopier(marker.cursor).writeThrough(ctx, marker); err != nil {
			return err
		}
		w.Report("the archive lacked the time marker of " + changefeed.FormatTime(marker.finishedAt) + "; it is stored again")
	}
	return nil
}
