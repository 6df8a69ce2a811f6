package invariants

import "github.com/dalmoor-freight/qgraph/internal/testing/invariants/steps"

// bank transfers money inside a group of accounts. No balance is negative, and the total is constant.
type bank struct{ keys namespace }

const (
	accountsPerGroup = 6
	initialBalance   = 100
)

func (b bank) setUp(a *attempt, group int) error {
	return a.createAll(b.keys.listKeys(group, accountsPerGroup), func(_ int, key string) { a.write(key, initialBalance) })
}

func (b bank) step(w *Worker, group int) error {
	if w.random.IntN(4) == 0 {
		return w.runAudit("bank audit", b, group)
	}
	from, to := w.drawPair(accountsPerGroup)
	amount := 1 + w.random.Int64N(initialBalance/2)
	if w.shouldCall() {
		return w.callFunction(request{name: "transfer"}, false,
			steps.Step{Kind: steps.AddToRegister, Key: b.keys.formatKey(group, from), Amount: -amount},
			steps.Step{Kind: steps.AddToRegister, Key: b.keys.formatKey(group, to), Amount: amount})
	}
	return w.update("transfer", func(a *attempt) error {
		accounts, err := a.read(b.keys.formatKey(group, from), b.keys.formatKey(group, to))
		if err != nil {
			return err
		}
		a.write(accounts[1].Key, accounts[1].number+amount)
		if accounts[0].number < amount {
			return errDeclined
		}
		a.write(accounts[0].Key, accounts[0].number-amount)
		return nil
	})
}

func (b bank) audit(a *attempt, group int) error {
	accounts, err := a.read(b.keys.listKeys(group, accountsPerGroup)...)
	a.checkBalances(accounts)
	return err
}

func (a *attempt) checkBalances(accounts []register) {
	var total int64
	for _, account := range accounts {
		a.expect(account.number >= 0, "the balance of %s is %d", account.Key, account.number)
		total += account.number
	}
	a.expect(total == accountsPerGroup*initialBalance, "the total balance is %d, expected %d", total, accountsPerGroup*initialBalance)
}
