package pipeline

import (
	"context"
	"fmt"
	"slices"
	"testing"
)

func TestTasksFinishInOrderUntilTheFirstError(t *testing.T) {
	var finished []int
	laterHasFailed := make(chan struct{})
	err := Run(t.Context(), 8, 1000, func(_ context.Context, index int) (Finish, error) {
		switch index {
		case 0:
			<-laterHasFailed
		case 5:
			close(laterHasFailed)
			fallthrough
		case 3:
			return nil, fmt.Errorf("task %d", index)
		}
		return func() error {
			finished = append(finished, index)
			return nil
		}, nil
	})
	if fmt.Sprint(err) != "task 3" || !slices.Equal(finished, []int{0, 1, 2}) {
		t.Errorf("got %v after the tasks %v, expected the error of task 3 after the first three", err, finished)
	}
}
