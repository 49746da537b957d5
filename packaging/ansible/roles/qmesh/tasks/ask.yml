---
- name: Ask the host for its status
  ansible.builtin.command:
    argv: "{{ qmesh_run + ['status', '--json', '--ready'] }}"
  register: qmesh_status
  check_mode: false
  changed_when: false
  failed_when: false

# A host that gives no answer may be running all the same. It is stopped only if its machine says so.
- name: Ask the machine whether the host is running, and on which build
  ansible.builtin.shell:
    cmd: |
      if {{ 'true' if qmesh_package else 'false' }}; then
        state=$(systemctl show --value -p ActiveState qmesh)
        pid=$(systemctl show --value -p MainPID qmesh)
      else
        start-stop-daemon --status --user {{ qmesh_user | quote }} --pidfile {{ qmesh_pid_file | quote }}
        case $? in 1 | 3) state=inactive ;; esac
        pid=$(cat {{ qmesh_pid_file | quote }})
      fi
      if [ ! -e {{ qmesh_command | quote }} ] && [ "${pid:-0}" = 0 ]; then
        echo stopped
      elif [ "$state" = inactive ] || [ "$state" = failed ]; then
        echo stopped
      elif [ "$pid" != 0 ] && ! cmp -s "/proc/$pid/exe" {{ qmesh_launcher | quote }}; then
        echo stale
      fi
  register: qmesh_process
  check_mode: false
  changed_when: false

- name: Note the answers
  ansible.builtin.set_fact:
    qmesh_answers: "{{ qmesh_status.stdout | default('') is match('[{]') }}"
    qmesh_running: "{{ qmesh_status.stdout | default('') is match('[{]') or qmesh_process.stdout != 'stopped' }}"
